# `node adopt`, run twice, asked for `--force`

**Found by** an independent tester (a model), on real processes. Release 0.5.0 has it.

**How it showed.** The second run said that the folder "was not handed over", and advised `--force`. After that the cluster started closed to writes, as if from forced copies.

**Cause.** An adoption deleted the mark, so a second run could not tell the folder from one that never had one.

**Fix.** It renames the mark to `adopted`. A run with that mark's ticket, on a folder that is still its node's own, changes nothing and succeeds. Such a folder is never advised `--force`.
To accept any ticket there would have passed the folder of an earlier move, into which `cp` had put the new copy.

**Test.** `FolderMoveTest.aRepeatedAdoptionChangesNothingAndVouchesForNoOtherFolder`.

**Cost.** One small file stays in the folder.

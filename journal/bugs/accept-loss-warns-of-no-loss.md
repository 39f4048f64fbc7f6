# `accept-loss` warned of a loss that `status` denied

**Verdict.** Both now ask one rule, `Census.onlyDoubted`, whether only one disk is really lost. It costs nothing.

**How it showed.** After a power cut killed one machine, `status` said "this loses nothing", which was right. The command's dry run said that writes and deletes are lost, and `status` called all three copies "bad or gone".

**Cause.** Each had its own test for a disk that is doubted only as a possible snapshot. The dry run counted such a partition with those that have lost two disks.

**Fix.** The dry run has a line of its own for them, and `status` names only the copy that is gone.

**Test.** `AcceptLossTest.restartsBesideOneLostDiskAreSaidToLoseNothing`.

**Checked** by a model that wrote none of the fix. On three real nodes, after a power cut that one did not survive, both texts said that nothing is lost, and none of 200 keys was. With a snapshot that a peer had noticed in half the partitions, the dry run warned of lost writes for just that half.

# A node without free inodes counted as failing

**Found by** an independent tester (a model) of the fixes to disks, on real processes.

**How it showed.** All three disks were out of inodes. After restarts the nodes said that their disks return errors, and refused reads and deletes too. [Such a disk should count as full](disk-without-inodes-counts-as-healthy.md). Once inodes were freed they healed, and all keys were right.

**Cause.** The restart was a wrong guess: a second run showed it without one. A store that can get no new file is not full while it owns enough blank ones. It tries to make a file at each tick, to see whether the shortage is over, and those refusals counted as a lasting failure.

**Fix.** `Denials` counts no refusal for lack of room as a failure.

**Test.** `TroubleTest.oneThatStillHasRoomInItsOwnFilesIsNotFailing`. In the tester's run, every read and delete failed after the restart, and now none does.

**Cost.** Such a node passes for healthy while it can store in the files that it has.

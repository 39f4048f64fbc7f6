# A power cut makes a sound folder a copy, on ext4 without a journal (open)

**Found by** an independent tester (a model) of [the file that is made anew each second](restores-in-place.md).

**How it showed.** Nodes with two shards lost power under load. After 2 of 13 cuts, one said that its folder was a copy, and its partitions waited for the operator. Release 0.4.0 did so after none of 18. Nothing was lost. Journalled ext4, XFS and btrfs raised no alarm.

**Cause.** `beat` is replaced without a sync of its folder, and the other shard uses the freed inode. After the cut the old name leads to that shard's new file, whose times don't fit. A deleted run's name did the same once, which 0.4.0 would also have taken for a restore.

**Left to try.** Keep the old file open until its folder has been synced, or pass over a file that has two names in one node's folder.

**Test.** `FileLedgerTest.aBeatThatAPowerCutHasCrossedWithAnotherFileMakesNoCopy` is expected to fail.

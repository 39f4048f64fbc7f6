# A power cut just after a move lost old writes

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Three nodes were moved by `hand-over`, `cp -a` and `adopt`, and the originals were deleted. Their disks lost power within 20 s of the copy. About 2,600 of 3,000 values were then on no disk.

**Cause.** `adopt` checked the copy by reading it from the page cache, and neither it nor the node synced the copied files.

**Fix.** `adopt` syncs every file and folder before it marks the copy, also with `--force`. So does a start from any folder that is not the node's own.

**Test.** `FolderMoveTest.aCopyIsOnItsDiskOnceItIsAdoptedOrStarted`, which failed without the fix.

**Cost.** Both wait until the copy is written.

**A mistake on the way.** The first form also synced the file `lock`. Closing it gave up the process's lock, so `node hand-over` accepted a running node's folder. `HandOverIT` caught that.

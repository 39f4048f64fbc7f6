# No node could join while the disks were full to their last byte

**Found by** an independent tester (a model) of the fixes for full disks.

**How it showed.** Another program took the last free byte of most seats' disks. `status` advised adding nodes, but none was admitted. The map lost its leader, and `status` said that this ends by itself. No data was at risk.

**Cause.** The control files are saved through a new draft file, which needs free blocks. Unlike the store, they had no reserve.

**Fix.** A seat's file is padded, so that each half has room for the state and for as much again, or for 256 KiB more. If the draft fails, it is deleted, and both halves are overwritten in turn, the sound one last.
A save ends only when both are durable, so damage to one can't bring back an earlier vote. A new draft blanks the second half, for the same reason. The first half is laid out as the whole file was, so the format's version stands.

The file `node` has no reserve. It may lag, and every node has one.

**A design that was dropped.** Keeping the earlier file as the next draft needs a rename that swaps two names. With plain renames the file is missing for a moment, and a node that sees that ends.

**A regression, found** by an independent tester (a model) of this fix. After an upgrade with 400 KiB free, the map had no leader, since only the padded draft was tried. A value that fits no half now falls back on a draft without padding
(`ReservedFileTest.withNoRoomToGetOneItIsStillSaved`).

**Tests.** `FullClusterTest.aNodeJoinsThoughTheOthersHaveNoRoomForTheirControlFiles`, and `ReservedFileTest`, which cuts the power during saves.

**Cost.** With the default 2,048 partitions, each change of the map writes 0.6 to 0.8 MB on each of up to five seats, where it wrote 0.05 to 0.16 MB.
The larger buffers of ended seeds also took all of a machine's memory in a long sweep, so the simulator now has a limit on memory off the heap.

**What remains.** A seat has its reserve from the first save with this release that finds about 1 MiB free. Rebuilding a map whose seats are lost needs free space too, as does any save on a file system that never overwrites in place.
The file `node` and the spare map have no reserve, so a removal is not settled while most disks have no free byte. `FullClusterTest.aRemovalIsSettledThoughNobodyHasRoomForTheMap` is expected to fail.

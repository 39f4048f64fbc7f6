# No node can join while the disks are full to their last byte (open)

**Found by** an independent tester (a model) of the fixes for full disks.

**How it shows.** Another program takes the last free byte of most seats' disks. `status` advises adding nodes, but none is admitted. The map loses its leader, and `status` says that this ends by itself. No data is at risk.

**Cause.** The control files are saved through a new draft file, which needs free blocks. Unlike the store, they have no reserve.

**A cure, not yet tried.** Keep the earlier file as the next draft, and overwrite it in place.

**Test.** `FullClusterTest.aNodeJoinsThoughTheOthersHaveNoRoomForTheirControlFiles`, expected to fail.

# A full node that missed deletes stayed full for good

**Found by** an independent tester (a model) of the disks.

**How it showed.** Three disks filled. One node was down while most keys were deleted, or the keys just expired. Its peers had room again, and it stayed full of keys that no longer existed.

**Cause.** A pull ended at the first value that found no room, and the tombstones were listed after it. A full node that two sound ones had left out did not pull at all, since its fence would end their seal.

**Fix.** A pull that finds no room goes on for the deletes of values that the replica holds. It remembers how far it has got, apart from its cursor, so each try lists only what is new.
A replica that stays aside does the same without a fence (`Relief`). If the pair has purged those tombstones, it sifts its keys against theirs instead.

**Tests.** `FullDiskScenariosTest.aDeleteIsRepairedThoughAValueAheadOfItFindsNoRoom`, `FullClusterTest.deletesThatAFullNodeMissedEndItsShortage` and `PairPurgeScenariosTest.soDoesOneThatIsTooFullToComeBack`, with breaks in `sim/teeth/full-disk.txt`.

**Cost.** A full node asks for one more listing of each partition every few seconds.

## Values that were overwritten with smaller ones

An independent tester (a model) of this fix showed the same with overwrites, since a full store took no value. Dropping the old value on a peer's word is unsafe: the newer one may be a failed write.

**Fix.** `Relief` also fetches each value that is smaller than the one held, and stores it as a write-back is stored, in the files that deletes and cleaning can spare. Only a replica that is left out does so, since no read needs its reserve.

**Test.** `FullClusterTest.soDoSmallValuesInPlaceOfLargeOnes`. On real processes, with 4,000 bytes overwritten by 1 and by 1,500, the node was whole within 12 s.

At first it took only values that were a quarter smaller, for fear that lesser gains would use up the spare files before cleaning gave any back. That left a node full whose values had shrunk by a fifth (`andValuesThatAreOnlyALittleSmaller`).
The fear did not come true on a simulated disk of 24 MiB, with from all to a twentieth of the values shrinking by 0.5% first (`valuesThatHardlyShrinkLeaveRoomForThoseThatShrinkLater`). Large disks, whose spare files are a smaller share, were not tried.

**Open.** Deletes of keys that are as long as their values may free too little. The pair keeps the tombstones until the third has caught up, and it has no room for them.
`FullClusterTest.soShouldDeletesOfKeysThatAreAsLongAsTheirValues` is expected to fail, with 500 bytes of each. With 30 the node recovers.

One cure was tried: the pair purges as soon as the third says that it is full. The node was still full at the end of that test. It would also make every such node count as a lost disk, so it was not kept.

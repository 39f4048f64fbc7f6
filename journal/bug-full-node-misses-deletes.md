# A full node that missed deletes stayed full for good (open for overwrites)

**Found by** an independent tester (a model) of the disks.

**How it showed.** Three disks filled. One node was down while most keys were deleted, or the keys just expired. Its peers had room again, and it stayed full of keys that no longer existed.

**Cause.** A pull ended at the first value that found no room, and the tombstones were listed after it. A full node that two sound ones had left out did not pull at all, since its fence would end their seal.

**Fix.** A pull that finds no room goes on for the deletes of values that the replica holds. It remembers how far it has got, apart from its cursor, so each try lists only what is new.
A replica that stays aside does the same without a fence (`Relief`). If the pair has purged those tombstones, it sifts its keys against theirs instead.

**Tests.** `FullDiskScenariosTest.aDeleteIsRepairedThoughAValueAheadOfItFindsNoRoom`, `FullClusterTest.deletesThatAFullNodeMissedEndItsShortage` and `PairPurgeScenariosTest.soDoesOneThatIsTooFullToComeBack`, with breaks in `sim/teeth/full-disk.txt`.

**Cost.** A full node asks for one more listing of each partition every few seconds.

**Open.** An independent tester (a model) of this fix showed the same with values that were overwritten by small ones, since a full store takes no value. Dropping the old value on a peer's word is unsafe: the newer one may be a failed write.
Not yet tried: fetching a replacement that is far smaller, into the reserve. `FullClusterTest.soDoSmallValuesInPlaceOfLargeOnes` is expected to fail.

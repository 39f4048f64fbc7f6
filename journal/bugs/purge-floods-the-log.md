# A large purge fills the log's queue, and clients' writes are refused (open)

**Found by** an independent tester (a model), on release 0.5.0.

**How it shows.** 300,000 keys of 950 bytes were deleted, on disks whose syncs took 10 ms. When their tombstones were purged, a minute or two later, the nearly idle cluster refused writes as busy for 2 to 24 s.

**Cause,** by reading. `Purge.purgeSlice` submits itself again at once, and nothing paces it by the disk. `Replication.roomToPurge` sets no limit unless the disk is full. So the removals pass the 8 MiB that the log's queue holds, and `Writes.room` refuses clients until it has drained.

No fix has been tried.

**Test.** `UpkeepDebtTest.aLargePurgeRefusesNoWrite`, which is expected to fail.

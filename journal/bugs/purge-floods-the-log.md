# A large purge filled the log's queue, and clients' writes were refused

**Found by** an independent tester (a model), on release 0.5.0.

**How it showed.** 300,000 keys of 950 bytes were deleted, on disks whose syncs took 10 ms. When their tombstones were purged, a minute or two later, the nearly idle cluster refused writes as busy for 2 to 24 s.

**Cause.** `Purge.purgeSlice` submitted itself again at once, and nothing paced it by the disk. `Replication.roomToPurge` set no limit unless the disk was full. So the removals passed the 8 MiB that the log's queue holds, and `Writes.room` refused clients until it had drained.

**Fix.** `Writes.roomToRemove` gives no room while 256 KiB of removals are queued, or while the queue is half full. That also covers the sweep of unused pages and the dropping of records. A purge then waits for the next commit, and its slices are charged for their bytes.
Stopping only at half of the queue, as other background work does, would have refused nothing either. But each client's write would have waited behind eight commits.

**Cost.** A purge removes about half a commit's worth in each commit.

**Test.** `UpkeepDebtTest.aLargePurgeRefusesNoWrite`.

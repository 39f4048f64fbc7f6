# Saving the caches at an orderly stop can fill the disk

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node with four shards and 100 MiB free left 0.2 MiB after SIGTERM. Its next start reported a full disk for about 4 s. Nothing was lost.

**Cause.** Each shard's `SavedCache` may take all that the disk can spare, and they save at the same time.

**Fix.** Each shard gets an equal part of the free space, less its own reserves.

**Test.** `SavedCachesTest`.

**Cost.** On such a disk less of the cache is saved, and the rest is read from the log after the start.

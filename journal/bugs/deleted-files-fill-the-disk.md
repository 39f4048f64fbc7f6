# Deleted files fill a disk that is slow to free space (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** Each truncation was made to take 5 ms, and a client overwrote twenty values of 1 MiB thirty times a second. Within a minute each node held some 900 MiB in deleted files, and writes failed for a full disk. Neither the folder nor `disk_bytes` showed them.

**Cause.** `Reclaimer` pauses after each MiB for twenty times as long as it took, however much is waiting.

**Fix.** None yet. The pauses could end when the backlog is large or the disk is nearly full.

**Test.** `ReclaimerTest` is expected to fail. It has no slow disk, so it counts the pauses under a backlog of 16 GiB.

# Deleted files fill a disk that is slow to free space

**Found by** an independent tester (a model), on real processes.

**How it showed.** Each truncation was made to take 5 ms, and a client overwrote twenty values of 1 MiB thirty times a second. Within a minute each node held some 900 MiB in deleted files, and writes failed for a full disk. Neither the folder nor `disk_bytes` showed them.

**Cause.** `Reclaimer` pauses after each MiB for twenty times as long as it took, however much is waiting.

**Fix.** A shard's deleted files may hold a 32nd of the free space. Beyond that they are freed at once. So are those beyond a sixteenth of the process's descriptors: a shard could hold 1,024, whatever the limit.

A fixed bound in bytes would be too large for a small disk, and would give up the pauses after every large move on a roomy one.

**Test.** `ReclaimerTest`. It has no slow disk, so it deletes sparse files of 8 TiB.

**Cost.** Where freeing can't keep up, a whole file is discarded in one step, which can hold up reads on a virtual disk. `disk_bytes` still leaves that 32nd out.

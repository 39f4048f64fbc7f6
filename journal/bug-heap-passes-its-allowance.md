# A flood takes a node past its stated memory

**Open.** No cure has been released.

**Found by** an independent tester (a model), whose one-shard node with a cache of 64 MiB peaked at 1.1 to 1.3 GiB. The manual allows it 900 MiB and its index.

**Cause.** The stated heap is only ZGC's *soft* limit, and the launcher's hard one is 4 GiB. When a flood makes garbage faster than a starved collector frees it, the heap grows rather than stall.
`FloodTest` sets a hard limit of its own, so it shows only that the *live* data fits. The manual also leaves out what the JVM needs beside its heap, about 120 MiB at rest.

These are of one node of three, in release 0.2.0, on four busy cores. Each flood lasted about 20 s, and ran once.

| Load | Heap, MiB | Resident, MiB |
|---|---|---|
| None | 480 | 600 |
| Twelve Java clients with 4,000 puts of 1 KB each | 480 | 667 |
| 300 pipelines of `SET`s of 1 KB | 480 | 743 |
| 180 pipelines of `SET`s of 1 MB | 574 | 802 |
| 150 pipelines of `GET`s of 4 MB | 766 | **955** at the peak |
| The same with `-Xmx580m` | 480 | 657 at the peak, and no process ended |

The last run had no flood before it, so its cache and code were colder. The tester's 1.1 GiB was not reached.

**The cure to try.** Have the launcher set the hard limit from the soft one and the allowance, and state the JVM's own share. But a node ends when it is out of memory, so every queue must first be known to fit,
for every number of shards. Until then `STEADYTAIL_JAVA_OPTS=-Xmx...` sets a limit.

**Test,** expected to fail: `HeapLimitIT.aNodesHeapCannotGrowPastItsAllowance`. It checks the limit that a node's JVM is given, since the growth itself depends on timing.

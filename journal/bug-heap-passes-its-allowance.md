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

**A hard limit was tried, and undone** (24aac2f). The launcher gave one shard 580 MiB, and more shards 100 plus 368 each. Floods of large values then peaked at 826 MiB resident, within the allowance.
But an independent tester (a model) of that fix ended a node with `OutOfMemoryError`, by 1,000 connections that each pipelined 2,000 small transactions. With 4 GiB it lives, at 918 MiB of heap.

So not all live data is counted. A connection that sheds its input turns it into `Call.Answered` objects, which are larger, and merge only with equal neighbours. They are charged in its next turn, so one pass over all sockets can do that many times over.
A queued `ChangeCall` also takes about three times its charge. Those must be counted before a limit is safe. Until then `STEADYTAIL_JAVA_OPTS=-Xmx...` sets one.

**Test,** expected to fail: `HeapLimitIT.aNodesHeapCannotGrowPastItsAllowance`. It checks the limit that a node's JVM is given, since the growth itself depends on timing.

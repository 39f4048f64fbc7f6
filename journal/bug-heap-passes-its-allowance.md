# A flood took a node past its stated memory

**Found by** an independent tester (a model), whose one-shard node with a cache of 64 MiB peaked at 1.1 to 1.3 GiB. The manual allowed it 900 MiB and its index.
In release 0.2.0, 150 pipelines of `GET`s of 4 MB took such a node's heap to 766 MiB, and the process to 955.

**Cause.** The stated heap was only ZGC's *soft* limit, and the launcher's hard one was 4 GiB. When a flood makes garbage faster than a starved collector frees it, the heap grows rather than stall.
The manual also left out what the JVM needs beside its heap, about 120 MiB.

**Fix.** The launcher sets the hard limit from the number of shards (`Shards.heapLimitMib`). A node ends when it is out of memory, so the limit was chosen with a margin over one that floods survive.

Each row is one run on one node of three, which shared three cores with the load. It had six floods of about 6 s in turn: 150 to 180 pipelines of `GET`s, unread `GET`s, `SET`s and `SET NX GET`s of 2 to 4 MiB,
and 3,000 of small `SET`s. Forty Java clients wrote and read 2 MiB values meanwhile. Values just over 2 MiB are the worst, since ZGC gives each 4 MiB. No process ended.

| Shards | Hard limit, MiB | Peak resident, MiB | The manual's allowance, without the JVM's own share |
|---|---|---|---|
| 1 | 418, to test the margin | 648 | |
| 1 | **580** | 826 | 924 |
| 2 | 680, to test the margin | 874 | |
| 2 | **836** | 1,164 | 1,180 |

The run at 580 did not reach its limit. The other three did, and had allocation stalls.

**Test.** `HeapLimitIT` checks the limit that a node's JVM is given, since the growth itself depends on timing. `FloodTest` shows that the live data fits.

**Cost.** At the limit, a loop that allocates waits for the collector. With over ten shards the limit is above the old 4 GiB, which such a node's full queues might not have fitted.

**Not covered.** More than two shards were not flooded. Buffers off the heap are bounded by the loops' budgets, not by the JVM. A gateway's hard limit is still 4 GiB, and so is that of a node whose operator sets the size alone.

# What a dense load still costs

## The problem

The aim is 80,000 ops/s a server core with one dense client, for at most 4 µs of client CPU an operation. After the [flat index](flat-index.md) a node still spent 12 to 14 µs, four times the prototype,
its tail broke well before its cores were full, and a restart was no quicker than before.

## Method

Three one-core nodes and a generator on an 8-core EPYC virtual machine, with 500,000 keys, the standard mix and 160,000 to 200,000 ops/s. The host was busy: one build cost 9.9 µs in one run and 13 in another.
So the three nodes ran *different builds under one load*, where equal builds differ by up to 7%, and two generators did the same for the client. Small steps were judged by their samples in 10 s of profile.
CPU leaves out the compiler's. Later runs have 512 partitions, which is a shard's share on four cores. **Every comparison is one run unless it says otherwise, and no tail here is a result.**

## What a miss costs

Fetching the index ahead of requests and commits was a quarter of a node: 350 ns a request for the slots alone, as if no two misses overlapped. Two C probes on the same hosts showed why.

| Other instructions between independent loads | 0 | 16 | 32 | 64 | Each waits for the last |
|---|---|---|---|---|---|
| ns a load, 4 KiB pages | 25 | 45 | 66 | 118 | 364 |
| 2 MiB pages | 18 | 32 | 45 | 73 | 224 |

| µs for a bare batch of 32 lookups in 32 MiB | Back to back | After copying 200 values | And after a sleep of 100 µs |
|---|---|---|---|
| 4 KiB pages | 1.0 | 1.9 | 3.8 |
| 2 MiB pages | 1.2 | 1.4 | 2.3 |

The first says that a core looks only about 200 instructions ahead, and our loops had a hundred a round. **I guessed that bare loops would therefore cut the cost by two thirds. They took off a tenth.**
The second probe says why: a virtual core that has slept comes back with cold caches and translations, and then C takes the same 4 µs a batch that Java now does. That is also why an operation costs less as the load rises,
and why every part of the profile is slow at once. The one lever left on a miss is the page size.

## Each change

| Change | Before and after |
|---|---|
| Bare loops for the misses (21319ae) | Samples for requests 1,191 and 1,032, with 8% fewer requests; for commits 462 and 351. The whole node: no gain shown |
| Merge less often, and keep a run's edits encoded (8f873f7) | Writing runs 497 and 244 in one run, and level in another that may have seen no merge |
| Huge pages for the index and the cache (e862b99) | 15.6 µs without, 13.8 and 14.8 with. In another run 15.0 and 14.2 |
| A cleaning round's values packed, and copied through one array (fd3fcf5) | 129 collections and 85 in one run, of 81 and 71 ms at the median |
| The calls of a packet's replies fetched together (b245f88) | The client's loop 9.6 and 8.8 µs, then 8.9 and 8.7 |
| **All of the node's changes on this page,** against a build with them reverted, in two runs | 12.6, 12.2 and 12.7 µs before; 11.3, 11.4 and 11.4 after |

A merge rewrote two entries for each put, to keep the runs within 1.5 times the index. Beside large values they may now grow by a 32nd of the live data more. A 16th was tried first, but the disk already holds 1.88 times the live data, against a limit of 2.

[Huge pages were rejected twice](capacity.md#memory-not-instructions) because taking one can stall the loop, for 7 ms here. Now a thread takes each just ahead of its use, and withdraws its advice at once,
so the loop can only ever take small pages, and slabs can still be given back. It costs up to 4 MiB for each growing index or cache. The measurements of it above were made with the plain advice, before that thread existed.

## What did not pay

| Tried | Result |
|---|---|
| Shenandoah, or the serial collector with 16 MiB of young space, each with compact headers and huge pages | 10.4 and 10.0 µs, beside ZGC's 9.9. So neither the barriers nor the size of objects is the cost |
| Huge pages for compiled code | 14.8 beside 13.8 |
| Netty's pooled allocator; its buffers without their check of liveness | 13.5 and 13.2 beside 13.3. Both together in the client: 8.5 beside 8.6 |
| A soft maximum of three quarters of the heap | Three times the collections, and the heap still grew |

Not built, since the profile bounds the gain: cleaning without a walk of the index (the walk is 1 to 1.5% of a node, and parsing the log would cost two lookups an overwrite), and encoding straight into the log's buffers
(1%, since values are already copied once, and only heads pass through an array). Replies and puts still allocate as much as [before](serving.md#what-is-left). The collectors' trial bounds what that costs in CPU at a few percent.

## The heap that grew

It was not the rate of garbage. With 240 MiB a shard the heap grew in steps of exactly 32 MiB, and a recording of ZGC's page allocations named the cause. An array of 256 KiB is a *medium* object, which needs a page of 32 MiB in one piece.
If none is free, ZGC commits more memory rather than gather it. That took 93 ms once. The table of pending puts reached that size at a backlog of 8,192, and was made anew for each backlog. It is now in small arrays (a29ec49).

Three queues still get there at about 31,000 waiting writes, which is next to the limit at which writes are refused. So does any value of 256 KiB.

## The operations that failed

A dense run once failed 27,000 operations, and the roofline saw failures with the nodes half idle. Its log is gone, but such runs showed two messages.

- **"Too many writes wait for them" was a bug.** A write that found 1,024 in flight looked again after half its age, while new writes took each free place at once. So after a stall the oldest starved. In virtual time, one stall of 200 ms at
  40,000 writes a second refused 2,251, though the replicas kept up. Held writes now go in order (428e01c), and none fails.
- **"This client's loop is saturated" is true.** A loop serves 100,000 to 200,000 calls a second, depending on the host. Past that, calls are refused by design. It needs more loops.

Short of that, a node's core was full for 75 to 150 ms at a time, 1 to 2% of the time. In six of the eight spells a young collection was running. With 1 MiB alive one still takes about 70 ms at its low priority,
so what remains is its fixed cost, and only less garbage would make it rarer.

## A restart

A node of two shards on two cores, with 20 million keys and values of 32 bytes, from the command to "serving". The builds took turns on copies of one folder.

| | Whole, s | Of that, opening the store | Resident, MiB |
|---|---|---|---|
| 42765c5 | 21.8, 20.5, 19.7 | 17.2, 17.1, 17.3 | 1,738 to 1,748 |
| 062b9c9 | 16.5, 13.8, 13.5 | 11.3, 10.3, 9.9 | 1,820 to 1,830 |

That is 1.3 to 1.5 times as quick, and 1.5 to 1.7 for the store. **The aim of twice is missed.** A later pair, on a slower host, took 26.4 and 18.9 s.

The extra memory is the flat index's, and was there before these changes: 63.4 bytes a key just after a restart, against 58.6. The old index was at its smallest then, and grew with overwrites.

Starting the tables at their size took the store from 15.0 s to 10.2, and huge pages to 9.3, in single runs. The manifest holds the mean count of a partition for that, so the first start after an upgrade gains little.
With io_uring the next block's read had not overlapped the loading of the last. That is mended, with no gain shown.

Of the CPU that is left, the compiler takes 29%, and shares the two cores with the loading. Applying entries takes 16%, fetching ahead 10%, decoding 7%, and zeroing pages 5%. Starting the JVM and touching its heap takes 2 to 5 s.
The next step would be to load one partition at a time from all runs, which keeps its table in the processor's cache. It was not built.

## More keys, and more cores

At b245f88, in server µs an operation.

| Values of 200 bytes, 180,000 ops/s, runs in turn | 500,000 keys a shard | 5,000,000 |
|---|---|---|
| First pair | 11.6 | 11.4 |
| Second pair | 12.2 | 12.5 |

So ten times the keys cost no more, with Zipf keys. Two things flatter that: the larger store wrote a sixth less, so its cleaning may not have reached its steady state in 130 s, and uniform keys were not tried.
Its second run had a read p99 of 29 to 51 ms in three windows. The generator's cost rose then too, which points at the host, but that was not shown.

At 20,000 ops/s a core and uniform keys, nodes of one core spent 32.2 and nodes of two 29.3, in one run each (`bench capacity --cores-per-node N`). The second missed its tail, with the generator 80% busy.
Four and eight cores need a larger machine, and were not compared.

## On the full rig

On a quiet 32-core machine, 7b91629 held 960,000 ops/s on twelve cores in three runs of three, with a read p99 of 4.45, 3.57 and 4.80 ms. The servers spent 9.6 to 10.4 µs and the client 7.7 to 8.0.
42765c5 held 600,000, at 18.5 and 10. **Those holds were 20 s, and not five minutes.** With four client loops 800,000 had failed, with the nodes 62% busy, so the client needs more than four.

## How far from the floor

A node at 200,000 ops/s and 9.9 µs, by its profile. The prototype's whole operation is 3 µs, at six times the rate on a quiet host.

| Part | Share | Why it is not less |
|---|---|---|
| Sending, receiving and waiting | 15% | A packet costs 7 µs or more, and holding them longer [costs the tail](transport.md#fewer-packets-under-load-a-worse-tail). It falls with the rate |
| Disk threads | 13% | Two system calls and three sleeps for each commit, and for each 128 KiB that cleaning moves |
| Fetching the index ahead | 12% | At the floor of the probe above |
| Decoding, votes and encoding | 17% | 2.6 requests an operation. Part is copying values. The rest is objects and checks, none much above 1% |
| Accepting, logging and applying puts | 12% | Two copies and a checksum of each value, and the order and tallies that a bare table lacks |
| Cleaning and runs | 14% | Each byte put moves about 0.55 more, which the limit on the disk's use forces. In all 1.5 to 1.7 bytes are written for one |
| Collector, metronome, ticks and repair | 8% | Fixed costs |
| The loop and Netty | 9% | For each turn |

The client costs 9 to 12 µs here and 6 to 8 on a quiet host, so **4 µs is missed**. A third is the kernel's sending, receiving and sleeping, and a fifth the generator and its checks. The rest is flat, mostly first touches of an operation's own objects
after a sleep. Half of the cost would have to go, and no part that we own is a tenth.

# Where the CPU went, and what bought capacity

At 01d2cac the Side-by-side rig held 26,900 ops/s a server core. [Performance](../docs/performance.md) has today's figure.
These are the steps between.

Unless it says otherwise, a figure is from an 8-core EPYC virtual machine (Linux 7.3): three nodes on one core each, 500,000
cached keys, the standard mix, and `bench load` on the other five cores, for two 10-second windows. Those machines shared their
hosts, and one build's CPU an operation moved by a tenth within minutes. So small changes were judged by a method's share of one
profile (async-profiler), and not by totals. The trial switches were never committed.

## Memory, not instructions

In a node's profile the hottest lines were all first touches: a leaf of the tag tree, an entry, but also `Stamp.epoch`,
`MissingKeys.lacks` and a slab's `ByteBuffer`. A value read is a chain of about twenty such loads. A C probe over 512 MiB showed what
that costs, in ns a load on two machines:

| Pages | Each load waits for the last | Independent loads | Worst page fault |
|---|---|---|---|
| 4 KiB | 198, 537 | 17, 25 | 7.8, 8.5 ms |
| 2 MiB | 177, 357 | 16, 23 | 7.8, 7.5 ms |

So overlapping the misses is worth ten times or more, and shortening them little. Java has no prefetch instruction, but a loop
that takes one step of 32 chains does the same. `Inbox` collects the requests that are at hand, and `Prefetch` walks them in stages.
Slabs moved into 64 MiB windows, which took four objects out of each chain.

Offered 140,000 ops/s on the slower machine, a build without the prefetch served 86,000 and 133,000 in its two windows, and with it
all 140,000. That is one run each. At 80,000, where batches are small, CPU was 31 to 32 µs an operation either way.

The same trick elsewhere, in samples of a node's profile of about 10,000. Two runs each, at 120,000 ops/s:

| | Before | Prefetch for commits, cleaning and walks | And huge pages for slabs |
|---|---|---|---|
| Applying commits | 1,152, 1,081 | 982, 977 | 871, 1,013 |
| Cleaning | 232, 258 | 176, 155 | 134, 138 |
| Walking the index to plan cleaning | 406, 417 | 425, 386 | 360, 436 |
| Prefetch for requests | 967, 900 | 970, 1,017 | 717, 848 |

The first two stayed, for about 2% of a node. Touching a whole chunk before walking it did nothing, and was dropped.

**Huge pages were rejected.** They save about 3% more. But the first touch of one may wait for the kernel to compact memory, on the
loop, and a cache grows just when a node has restarted. Slabs could no longer be given back one by one either.

## Packets

A send takes about 10 µs on these machines, and each wake-up of a loop more.

Calls used to go to whichever loop's turn it was, so every loop talked to every shard: 72 links on the Side-by-side rig. Dealing keys to
loops by shard makes that 24. **By itself it was worse**, since each burst of calls then wakes every loop. Sending was then 29% of the
client's CPU, waiting in epoll 20%, and waking its loops 4%. At 80,000 ops/s, three loops and one shard a node:

| Client | TCP segments a second | Server µs/op | Client µs/op | Read p50, ms |
|---|---|---|---|---|
| Loops in turn (01d2cac) | 52,000 | 29.3, 28.1 | 20.0, 18.8 | 0.65, 0.57 |
| Keys dealt | 94,000 | 31.7, 29.8 | 26.6, 26.1 | 0.69, 0.53 |
| And a flush at most every 0.3 ms | 53,000 | 28.2, 27.3 | 18.9, 20.5 | 0.68, 0.66 |
| And at most every 0.6 ms | 38,000 | 24.7, 24.0 | 17.7, 17.1 | 0.89, 0.86 |

With a gap, packets depend on the links and no longer on the rate: at 140,000 ops/s there were 55,000 and 34,000 segments. One shard is
the worst case for the deal, which saves no link there. The gap is 0.4 ms, between the two that were tried. [An earlier trial](client-cost.md#packets)
had left it out, without the deal, and with every call still waking its loop.

Letting the loop sleep through replies too cut its wake-ups from 14,400 a second to 8,400, and its CPU by 8%. It adds the wait twice, and
sends as many packets, so it was not kept.

A few threads that each block on a call look just like a heavy load, but send nothing more while they wait. A gap would only slow
them, so blocking calls are neither counted nor held.

On the Side-by-side rig, four client loops (12 links) cost the nodes 17.7 and 20.9 µs an operation at 450,000 ops/s, and six (24 links) 20.8 to 23.2.
But four were 77 to 83% busy.

## Uniform keys beat Zipf

That was the surprise. On the Side-by-side rig at a6f30e6, uniform keys held 506,000 ops/s, and Zipf only 393,000 and 410,000, with the
loops under 70% busy. The top key has 6% of the reads, so the read p99 *is* the hot keys' latency. Their callers queued behind three reads that had
all left in one packet, and their replicas nearly always disagree, so the shared read then took two or three rounds.

With 35% of 80,000 ops/s on one key, and one client loop, the hot key's reads took, in ms:

| | p50 | p99 |
|---|---|---|
| Wait for one of three reads to end | 1.71, 1.68 | 4.3, 4.0 |
| Callers in one turn share a read at once, up to eight under way | 1.26, 1.22 | 3.6, 3.2 |
| And a key in flux asks all three for the value | 0.83, 0.77 | 2.7, 2.3 |

The second machine gave the same order, with a p50 of 1.9, 1.2 and 0.9.

Asking all three had been [tried and dropped](disagreeing-replicas.md) at a low rate. It is dear: with plain Zipf it raised value requests
from 1.07 to 1.20 a read. So it is done only for a read with at least three callers, who would have cost that much apart.

Overload showed a fault in the old sharing. A shared read ran to its callers' earliest deadline. When that passed, the rest went again
with the next one, microseconds away, and took all newcomers with them: 149 million shares for 8 million operations. It now runs to the last deadline.

## A one-round write doesn't pay

A throwaway client skipped the first step and took its version from the clock. That is not linearizable, but no correct design could save more. Server CPU
in µs an operation, the mean of two windows, runs in turn:

| | Two rounds | One round |
|---|---|---|
| Zipf, 140,000 ops/s | 19.0, 19.0 | 19.4, 17.4 |
| Uniform, 90,000 ops/s | 29.7, 29.6 | 29.6, 27.8 |

So the bound is 3 or 4%, and 9% at best. The first step is an eighth of all requests, but they ride in packets that leave anyway, and they warm the
lookup that the write needs next. A safe version would need a fallback that never restamps a value that may have been seen, and would lose the
step at which a write is refused cleanly. It was not built.

## An idle node

An idle node's loop used 12 to 13% of a core. A fifth of that was the tick that visits each partition, and most of the rest was routine repair:
2,048 partitions, each listing two peers every 3 s.

Repairing less often when idle would have left a missed write on two disks for longer. But a listing ends with the head of the peer's whole log,
so one fresh listing shows that the other partitions' would be empty. Skipping those needs no new message, and brought the loop to 6 or 7%, with a profiler attached.

## Found on the way

Deferring requests to the end of the input raised the question of what a closed store answers. It said "absent": a node that was stopping cleanly emptied its
index while its links were still open. It could also have listed no changes to a peer, with its true head as the new cursor. No run had shown either, since the process exits just after.
The index now lasts until it is unreachable (09505e0).

## What limits it now

On the Side-by-side rig (32 EPYC cores, Linux 6.18), Zipf keys, stepping down until a rate held for 20 s, runs in turn:

| Commit | Held, ops/s | Tail there | CPU µs/op | Why the next rate up missed |
|---|---|---|---|---|
| 01d2cac | 374,000 | 4.3 / 7.5 | 25.0 + 14.3 | 440,000: read p99 7.5 |
| e9c65a6 | 508,000 | 4.3 / 7.2 | 20.6 + 10.3 | 552,000: read p99 6.1 |
| 01d2cac | 374,000 | 3.2 / 5.9 | 24.8 + 14.1 | 440,000: read p99 5.3 |
| e9c65a6 | 430,000 | 2.6 / 4.1 | 21.2 + 11.0 | 467,000 and 508,000: write p99 22 and 25, with read p99 2.7 and 4.0 |

Tails are of the last window for 01d2cac, and the worse of two otherwise. Uniform keys held 376,000 in the second run, with the host short of CPU, against 506,000 at a6f30e6
on another machine. So runs differ by more than most changes do.

Writes now miss first about as often as reads. Twelve logs sync to one disk a thousand times a second each, and in the runs that
printed it, the noise probe's read was slow in the same windows. A longer commit interval would halve the syncs. It was tried once (2 ms, with a gap of
0.6 ms: 16.2 µs an operation against 17.1 to 18.5), and left, because it would also halve the rate of clients that wait for each write.

With one core a node, three runs in turn gave 94,000 ops/s each time for 01d2cac, and 161,000 each time for 3218eb9. The old build steps down by 15% and the new by 8%, so the
gain is between 1.45 and 1.7 times. The tail at low load did not get worse, but the median did, by the gap:

| Ops/s, one client loop | 01d2cac: p50 / p99 / p999 | 3218eb9 |
|---|---|---|
| 8,000 | 0.33 / 1.7 / 3.9, 0.33 / 1.2 / 1.8 | 0.29 / 0.9 / 1.6, 0.30 / 0.9 / 1.5 |
| 30,000 | 0.36 / 2.2 / 5.0, 0.35 / 1.5 / 3.3 | 0.67 / 1.8 / 3.2, 0.62 / 1.5 / 2.3 |

Both comparisons include every other change between the two commits, such as a core for each loop.

## The engine's share at 500,000 ops/s

One node's profile on the Side-by-side rig, while it cleaned 45 to 55 MB a second:

| | Share of its CPU |
|---|---|
| Prefetching for requests, commits and cleaning: cache misses | 19.5% |
| Sending | 7.6% |
| The collector | 7.4% |
| Applying commits, after their prefetch | 6.9% |
| Writing and syncing the log | 6.8% |
| Walking the index to plan cleaning | 4.4% |
| Taking survivors from the cache | 3.2% |

[A larger heap](jvm.md#a-larger-heap-for-more-shards) halved the collector's share, and a tree that each move was filed in (1 to 2%) became a list. Rounds of twice the size would halve the walk, but they
move more bytes and need more spare files, and were not tried. What is left is mostly the misses, where only huge pages would help.

## More cores a node

The first comparison of all four sizes on one 32-core VM, at 85fef52, collapsed. With uniform keys, in ops/s held for 20 s, three runs in turn:

| Cores | 85fef52, generator on cores 24-31 | 99f1d7c on another VM, generator off core 31 |
|---|---|---|
| 1 | 165,000; 142,000; 159,000 | 165,000; 159,000; 159,000 |
| 2 | 290,000; under 285,000; 250,000 | not run |
| 4 | under 403,000; 354,000; 270,000 | 520,000; 572,000; 554,000 |
| 8 | under 465,000; under 317,000; 167,000 | under 465,000; 409,000; 449,000 |

With Zipf keys, four cores had held under 403,000, 312,000 and 349,000, and eight under 528,000, under 316,000 and 189,000. The misses were stalls of 30 to 300 ms with the loops half idle.

**We first blamed the heap.** It was 480 MiB for any number of shards, and a node allocates about 1.4 KB a client operation, so a four-core node would collect three times a second. To imitate that, two-core nodes on two 8-core VMs
got 200 MiB, at 100,000 ops/s. Server CPU went from 28.4 and 27.8 µs an operation to 36.7 and 32.9, so the heap now grows with the shards. But no stall of that length appeared.

**The likelier cause was the rig.** Hedges fell from 3.5% of reads to under 1% as nodes grew, and writes were about as late as reads. That is a stalled client, since a stalled node would have drawn hedges. These VMs deliver every disk
interrupt to core 31, more shards make more of them, and the generator ran there. Earlier runs had avoided it by luck, with `--cores 0-19`.

The second column has no such stalls short of overload. It changes the layout, the heap, the machine and the handling of deleted log files at once, so it does not tell their shares apart.

Eight cores still serve less than four. The generator has seven cores left, 80% busy at 465,000 ops/s, and the VM waits for its host. But the nodes also spend 29 to 31 µs on an operation, against 20 to 21, probably because the same
traffic is spread over twice the links and logs. Only a generator on another machine could show what eight cores can do.

## Why eight cores serve no more than four

The question was whether something in a node stops scaling. We found no such thing, but can't rule it out above the rates that one machine can offer. Three causes add up.
All figures are from 32-core VMs with uniform keys, one run each.

**The generator runs out first.** At 04473de and 630,000 ops/s it used 83% of its seven cores, and the nodes 64% of theirs. With the pacing of 38f399f, the same cluster served
850,000 ops/s with no failure, at a read p99 of 11 ms, and 700,000 at 4.6 ms. Each of those is one 10-second window of `bench load`.

**A shard has fixed costs, and twice the shards pay them twice.** At 6009581, 500,000 ops/s and six client threads:

| | 4 cores | 8 cores | 8 cores, four client threads |
|---|---|---|---|
| Server µs/op | 21.9 | 28.5 | 27.9 |
| Of that, loops | 18.0 | 22.9 | 22.1 |
| Log writers | 1.7 | 2.8 | 2.8 |
| Metronomes | 0.6 | 1.0 | 1.1 |
| Times a second that a loop is given its core | 42,000 | 85,000 | 74,000 |
| Disk writes a second | 23,000 | 39,000 | 38,000 |
| TCP segments a second | 100,000 | 168,000 | 100,000 |

We had blamed the links, but the last column has as few packets as the first, and saves only 0.6 µs. Each shard commits and wakes about as often at half the load. So "30 µs against 20" compared
a half-idle node with a full one, and the cost falls with load: 24 µs at 630,000, and 20 at 850,000 (with that pacing). With the data in tmpfs it was 23.3 at 500,000, but that run's client was overloaded.

**The cores are not independent.** A C loop of register arithmetic ran on ever more cores at once, before and after those runs:

| Busy cores | 1 | 5 | 12 | 20 | 31 |
|---|---|---|---|---|---|
| Speed of each, before | 7,650 | 6,800 | 5,560 | 5,060 | 4,490 |
| After | 7,720 | 7,400 | 6,000 | 5,810 | 4,870 |

The guest is told of one thread a core, but this looks like a host's hyperthreads. One core alone, tried again at once, gave 4,510 and 6,980, so other tenants count too. A chain of cache misses slowed by only a tenth.
A node is part arithmetic and part misses, so the rig with 1 core a node has faster cores than the rig with 8.

### Client threads should divide the shards

Six loops deal four shards over 24 links, and four loops over 12. At 560,000 ops/s on one cluster, in turn:

| Client | Segments a second | Server µs/op | Client loops, µs/op | Read p99 |
|---|---|---|---|---|
| 6009581, six threads | 91,000 | 20.2 | | 4.5 |
| fa939f2, six threads | 85,000 | 19.8 | 7.6 | 6.0, with the disk probe at 22 ms |
| fa939f2, four threads | 48,000 | 19.0 | 6.0 | 3.4 |

That is worth more than all the [changes to the client](client-cost.md#a-second-look). The client does not do it by itself: giving each shard exactly one loop would leave two of six idle, or load them
unevenly, and only the application knows whether it needs them. Four loops are full at 650,000 to 750,000 ops/s.

### Runs of the rig

Hosts differed by more than the builds did. On the first, 640,000 ops/s with Zipf keys met the objective for one window (p99 3.6, four threads, acknowledgements held).
On a slower one nothing that we tried with the new build held, in runs that began far above capacity:

| Cores, keys | 6009581, six threads | With the pacing of 38f399f |
|---|---|---|
| 4, Zipf | 620,000 to 548,000 missed, the last at p99 5.1 | 700,000 to 581,000 missed, the last at 6.8 (four threads) |
| 4, uniform | | 630,000 to 523,000 missed, the last on p999 (four threads) |
| 8, uniform | 486,000 held; 540,000 missed at 8.3 | 780,000 to 607,000 missed, the last at 8.4 (eight threads; the VM waited 204 s for its host) |
| 1, uniform | | 200,000 to 156,000 missed, the last at 6.0 (one thread) |

That led to [the trial that removed the pacing](transport.md#fewer-packets-under-load-a-worse-tail). The figures in [the table by cores](past-figures.md#by-cores-a-node) came after it, on a third VM.

### What did not help a node

Three nodes of different builds served one load together, so that the host's noise hit all alike: one core each, 1.4 million keys, 160,000 ops/s, the loop's CPU over 30 s.

| Change | Against a plain node in the same run |
|---|---|
| Also prefetching each partition's vote and seal | 0%, +1% |
| The JVM prefetching further ahead of allocation | −4%, −1% |
| Huge pages for slabs | −8%, −1%, −4%, −3% |

None was kept. Huge pages still carry the risk of a stall on the loop. The codec is under 4% of a loop, so it was left alone.

## Stalls near the limit

The long holds of f7c66df missed on p999 (21 to 28 ms), mostly with p99 well under 5, where those of 99f1d7c had a p999 of 7 to 13. The code, the VM and the client's threads (four, against six) had all changed.
To test the first, 6009581 and f7c66df took turns on one more VM, with `bench side-by-side --form short --cores 0-19 --threads 4 --rate 508000`:

| Commit | Windows met, each run | Worst p99 / p999, ms |
|---|---|---|
| 6009581 | 3 of 7 (cut off by a time limit), 5 of 8, 6 of 8 | 16 / 43, 6.8 / 27, 9.5 / 28 |
| f7c66df | 6 of 8, 2 of 8, 8 of 8 | 5.6 / 23, failed requests, 3.6 / 6.2 |

So the older code stalls too, and runs differ by more than the commits do. But the worst run was the new code's: 57,233 reads and 30,853 writes failed, apparently in one window, and the cause is unknown.
No answer was wrong in the five runs that ended. The VM's cores hardly waited for their host. Four client loops have little slack at this rate, so six should be tried next.

## The last runs on a quiet machine

A 32-core VM, three runs of each build in turn, with no wrong answer. 0dce02a has the product of 42765c5. Tails are p99 / p999 of the worst window, in ms. [Performance](../docs/performance.md) has the commands.

**Four client loops were too few.** At 800,000 ops/s, with `--clients 1 --threads 4 --cores 0-23 --generator-cores 10`, every run of both builds failed requests.

| Commit | Served, thousands | Server µs | Client µs |
|---|---|---|---|
| 0dce02a | 665, 736, 654 | 12.3, 14.1, 11.9 | 7.3, 6.3, 7.4 |
| b32af83 | 739, 770, 784 | 10.8, 9.6, 9.8 | 6.7, 6.3, 6.0 |

**Eight loops,** on 16 cores. Each row is the only rate that its runs tried.

| Commit | ops/s | Held for | Tail | Write p99 | Server µs | Client µs |
|---|---|---|---|---|---|---|
| 0dce02a | 600,000 | 20 s | 4.96 / 7.71, 4.22 / 6.43, 4.45 / 6.78 | | 18.6, 18.4, 18.5 | 10 |
| 7b91629 | 960,000 | 20 s | 4.45 / 6.82, 3.57 / 6.05, 4.80 / 7.52 | 15.6, 12.3, 16.0 | 10.2, 9.6, 10.4 | 8.0, 7.7, 8.0 |

**Redis pipelines** to the nodes' ports, in trials of 20 s. No request failed.

| Commit | ops/s | Verdict | Read p99, or tail | Server + client µs |
|---|---|---|---|---|
| 0dce02a | 170,000, the only rate tried | held | 4.22 / 7.68, 4.64 / 8.16, 4.16 / 7.42 | 56 + 9.4 |
| 7b91629 | 400,000 | missed | 10.5, 14.2, 12.9 | 27 + 5 |
| 7b91629 | 340,000, the lowest tried | missed | 8.0, 7.5, 7.1 | 30 + 5.5 |

**Five-minute holds,** on another such VM, with eight loops. No request failed in a hold. The second run of 2fe1da8 had a disturbed window, and met the objective in it too.

| Commit | Held, ops/s | For, s | Tail | Write p99 | Server + client µs | Missed first |
|---|---|---|---|---|---|---|
| 0dce02a | 600,000 | 30 | 3.95 / 5.95 | 8.45 | 18.3 + 9.8 | |
| 2fe1da8 | 883,200 | 250 | 3.36 / 5.47 | 12.7 | 9.9 + 7.8 | 960,000, in its fifth window: 5.12 / 9.60 |
| 0dce02a | 552,000 | 20 | 4.58 / 6.88 | 9.22 | 20.1 + 10.5 | 600,000: 7.49 / 11.8 |
| 2fe1da8 | 960,000 | 310 | 4.83 / 9.86 | 16.4 | 9.5 + 7.5 | |
| 0dce02a | 600,000 | 30 | 4.10 / 6.11 | 10.6 | 18.3 + 9.9 | |
| 2fe1da8 | 960,000 | 300 | 3.87 / 17.8 | 13.4 | 9.4 + 7.5 | |

Redis pipelines at 2fe1da8 followed each of those. Two runs missed 270,000 (p99 5.60 and 6.21) and held 229,500 for 20 s (4.74 / 9.34 and 4.74 / 7.97, at 40 + 7 µs). The third held 270,000 (4.90 / 8.26, at 35 + 6).

Valkey 9.1.0, untuned, got the same client, starting at 300,000 ops/s. Our time limit cut off all three runs before a verdict. Their last windows were disturbed, and served 192,000, 159,000 and 192,000 ops/s for 20 to 23 µs
of server CPU, with a read p99 of 248 ms, failed requests, and 232 ms. That shows an overloaded Valkey, and not its capacity. A search should start near 150,000.

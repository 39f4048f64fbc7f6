# What limits the Redis port

**Problem.** At 01d2cac the nodes' Redis ports held 60,500 ops/s on the Side-by-side rig, a fifth of the Java client's
rate, and a node spent 142 µs on an operation against 27. The target is half.

Two machines appear below. *Small* is an 8-core virtual machine: three nodes of two shards on two cores each, 500,000
keys. *Large* is a quiet 32-core one with the Side-by-side layout, 2 million keys each written three times. Both ran
`bench load` with the standard mix. Unless a row says otherwise, designs were switched at run time in one uncommitted
build, every 4 s in rotation, and a figure is the median second. Separate runs on the small machine differ by more than
most of the designs do.

## A wrong guess

The first suspects were parsing and copies. In a profile of 01d2cac (small, 60,000 ops/s) the Redis connections' whole
turn, coordination included, was 10% of a node's CPU. `send` alone was 26%, and waiting and receiving 14%.

Nor is 142 µs a cost of each operation. The same build took 75 µs at 140,000 ops/s (large). Loops take a turn for every
packet until they are nearly saturated, and only then do batches form. So the loops were 70% busy at a third of what they
could serve, and had no slack for the tail.

## Bottleneck 1: every loop talked to every shard

A connection lands on any loop, and its keys belong to any shard. With four shards that is twelve links for each loop, four
of them to its own process.

| Option | Links that a loop uses, on three nodes | |
|---|---|---|
| Links in memory to the node's own shards | 8 sockets, 3 queues between threads | Not built |
| The command hops to its key's loop, which calls its own shard directly (chosen) | 2 sockets, 3 queues between threads | `KeyRouter`, `OwnShardNetwork` |
| Advertise slots so that clients pick the loop | 2 sockets | A client picks a node, not a loop. It would need a port for each shard |

The own replica is nearly always the quickest, so it gives one of a read's two replies without any rule saying so.

| Machine, load | Hop | Read p50 / p99, ms | Server µs |
|---|---|---|---|
| Large, 170,000, writes apart | no | 2.25 / 7.7 | 66.5 |
| | yes | 1.28 / 3.8 | 59.3 |
| Large, 260,000, reads in `MGET`s of 30 | no | 9.1 / 146 | 44.4 |
| | yes | 4.8 / 13.5 | 42.6 |
| Small, 60,000, writes apart | no | 1.15 / 6.0 | 75.0 |
| | yes | 1.10 / 6.6 | 71.4 |

Without the hop the own shard is still called directly, for the keys that happen to be its own. The gain grows with the
number of shards, and with two it is within the noise. The cost is that a command now waits for two loops.

Values on their way back between loops belong to no connection's budget yet. Past 8 MiB they are dropped, and read again by
the connection's own loop, through a socket that can push back.

The value was still read from the replica that the slot prefers, until [the own cache came first](#the-own-cache-first).

## Bottleneck 2: a hot key queued behind its own writes

Commands on one key run in order, and each write waits for a sync. So a connection could write one key a few hundred times a
second, and every later reply waited too. Now a `SET` that has not started takes along the `SET`s and `GET`s of its key that
follow it (`SetCall`). At 140,000 ops/s on 24 shared connections (large) p99 fell from 7.3 to 6.1 ms, and at 60,000 on 12
(small) from 7.8 to 6.6. `redis-benchmark -c 1 -P 100 -n 1000 set hot v` went from 728 a second at 01d2cac to 17,500 at 05d9090
(small, nodes just started, one run each).

A `GET` that arrives after the write has begun can't ride along: another client may have overwritten the key and been
answered by then.

## Bottleneck 3: replies leave in order

On a connection that carries both, nearly every read is behind some write, so read p99 is nearly write p99: usually
0.3 to 1 ms less. The protocol allows no cure but quicker writes, and these were tried:

| Change, on shared connections | Read p50 / p99, ms | Server µs |
|---|---|---|
| None (large, 140,000) | 2.69 / 6.1 | 67.6 |
| Commits 1 ms apart, never 2 | 2.35 / 6.4 | 71.8 |
| None (small, 50,000; two 10 s windows) | 2.05 / 5.5, 2.40 / 6.9 | 68.1, 71.4 |
| No wait between commits | 1.98 / 8.9, 1.94 / 6.8 | 76.4, 74.9 |

More syncs lower the median, and cost enough CPU to lose that in the tail. So a flag on a write that says "reads are waiting"
was not built. The manual tells users of multiplexing clients to give writes a connection of their own, and the benchmark
reports both ways.

## Failed: making batches by waiting

The Java client gains much from gathering its requests, so two forms of that were tried in the node.

| Large, 170,000, writes apart | Read p50 / p99, ms | Server µs |
|---|---|---|
| Neither | 1.28 / 3.8 | 59.3 |
| A loop starts commands every 500 µs | 1.64 / 4.7 | 57.6 |
| A loop's turns are at least 150 µs apart | 1.69 / 4.4 | 55.9 |
| At least 300 µs | 2.32 / 5.1 | 50.2 |

Gathering commands spaces only the first of an operation's packets. Spacing turns spaces all of them, but a read takes five
turns. On the small machine it saved 11% of the CPU and p99 went either way. With `MGET`s at 260,000 it gave 11.9 ms for 13.5,
and for the Java client it was worse (small: 5.5 ms for 3.9). Neither is in the product.

Ten times the connections did not help either (small: p99 8.1 ms for 8.2), so slow reads are not independent of each other.
Timing each read inside a node showed six to thirteen episodes a second on each loop in which reads took over 3.5 ms. The Java
client hedges round a stalled loop. A node's own port can't. The worst seconds (15 to 44 ms) coincided with ZGC's proactive
major cycles, which nodes no longer run.

## The driver

It dealt each command to a random thread, so "pipelined" meant about one command a packet. A thread now keeps to one pool
for a quarter of a millisecond, as with the Java client. That alone changed little (small, 30,000, one run each: 124 µs and
7.9 ms before, 120 and 8.3 after). `--via cluster` routes by slot.

## The own cache first

A profile of one node at 280,000 ops/s, near saturation, had no peak. (That was on a third machine: 32 cores, ten of them busy with builds.)
By the innermost frame of ours, the index had 20%, sockets 19%, the coordinator 12%, the Redis code 10%, the log's threads 7% and the collector 6%.
The Java client's nodes pay over half of that too. So no one cure could be large, and several small ones were tried.

These ran on the large machine at 240,000 ops/s, pipelined with writes apart. Designs took turns every 250 ms, and a figure is the geometric
mean of about 48 such slots. The standard error of a p99 is 3 to 6%. Rotating every 2 s on small machines had shown only their hosts' noise.

| Design | Read p50 / p99, ms | Server µs |
|---|---|---|
| Value from the preferred replica, version from the cheapest (fa83151) | 3.01 / 8.8 | 46.0 |
| Own cache first, and a turn's version checks to one partner (ec375a9, chosen) | 2.93 / 8.8 | 44.8 |
| That, and hand-offs between loops at the end of a turn | 2.86 / 8.5 | 44.7 |
| That, and replies flushed at the end of a turn | 2.82 / 8.5 | 44.5 |
| That, and a key in flux always asks all three | 2.83 / 9.1 | 44.8 |
| That, and background turns of 40 µs with three times the rest | 2.68 / 8.8 | 44.6 |
| That, and flushes 200 µs apart | 3.30 / 9.0 | 43.7 |
| That, and the hand-offs, the flux and the background turns together | 2.55 / 7.7 | 44.8 |

The own cache saves 3% of the CPU on loopback and leaves the tail alone. It is kept since a hit sends no value between nodes. A miss
reads no disk there, or each node would cache every key that its clients touch. It counts as the own vote instead.

The last row is the only gain in the tail, and none of its parts shows alone. It was measured last, and is not in the product, since shorter
background turns would need every deadline for debt and catch-up measured again.

A wrong guess: a busy loop puts off tasks that other tasks have queued until its next turn, so a read seemed to take eight turns and not five. Running five
generations of tasks in each turn was *worse* on three small machines (p99 19.7, 12.9 and 24.7 ms, against 14.0, 12.3 and 19.2).

ac2d6a7 also trimmed what the profile showed in the Redis code: slot order for connections that only read (1.4%), and two lambdas a read
(0.5%), which the JVM's steady-code flags make slow to allocate. Their effect was not measured apart.

## Ten thousand connections

They were suspected of a regression. On small machines the tail was indeed bad, with loops waiting 10 to 30 ms for their cores. A trace of the scheduler blamed a
kernel thread and our own metronome, which does no work, so the host had probably taken the core. A hundred connections then did as badly (p99 6.9 and 12.9 ms).
On the large machine, 20,000 ops/s had a p99 of 2.3 ms on 100 connections, and of 2.2 and 2.0 on 10,000. Nothing was changed.

4a66b16 and 0.1.0 then took turns, three times on each of three small machines. The worse of a run's two windows had a p99 of 5.3 to 105 ms (median 10.5) against 6.2 to 30 (15.6),
and 4a66b16 was lower in seven pairs of nine. So no regression shows, though its two worst runs were the worst of all.

## A port for each shard

At 611269f the large machine held 251,000 ops/s in `MGET`s and 141,000 in pipelines, against the Java client's 520,000. A pipeline's replies leave in order,
and its keys are on every loop of the node, so each read has the tail of a lookup. With a port for each shard (24e6f34), a cluster client's connection waits
for one loop and its partner. [The topology's journal](redis-topology.md#shards-as-nodes) has the design.

Routing has its own costs. The client's commands are spread over twelve sockets, so each packet holds few, and all reads of the top key reach one loop.

| Machine, ops/s | Client | Read p50 / p99, ms | Server + client µs |
|---|---|---|---|
| Small, 180,000, one run each | Nodes' ports | 0.57 / 2.9 | 19.9 + 3.3 |
| | Shards' ports | 0.48 / 2.3 | 22.3 + 5.1 |
| | And sends 0.4 ms apart | 0.68 / 3.0 | 20.5 + 4.6 |
| Large, 220,000 | Nodes' ports | 1.9 / 7.4 | 46.0 + 7.7 |
| Large, 300,000 | Shards' ports | 1.4 / 6.2 | 36.8 + 9.7 |
| Large, 380,000 | And sends 0.4 ms apart, one connection a shard | 2.2 / 33 | 29.0 + 6.7 |

In the last row writes had a p99 of only 14 ms, so the queue was probably in the driver. The top key's shard gets 45,000 reads a second, and a connection with 256
unanswered carries that only while they take under 6 ms. With two connections a shard, at 320,000, p99 was 8.4 ms.

## What the tail is made of

**We first blamed the hot keys**, since nearly every `MGET` of 30 holds one whose replicas disagree. But uniform keys did no better (small, 220,000: lookup p99 13.2 ms
against 12.2). Of the single reads that took over 4 ms, two thirds had found agreement at once.

So a node filed its commands in buckets of 20 ms, beside its background work and its collector's log (small, 180,000 ops/s in `MGET`s, 45 s):

| In the bucket | Share of the time | Commands over 5 ms | Share of all those |
|---|---|---|---|
| Neither | 61% | 5% | 22% |
| Background work, over 3% of the CPU | 21% | 17 to 33% | 37% |
| A collection | 10% | 23% | 16% |
| Both | 8% | 44 to 61% | 25% |

Background work is under 5% of a node, but one shard's round of cleaning could take half of its loop, since the budget for CPU is the node's. A Java
client hedges round that loop. `CompactionPause` (7ee198d) makes a loop whose timers are late rest after each slice of compaction, down to a tenth of the loop at the
usual urgency. Short forms on half a Slice passed with it: `debt` drained 1,764 MiB in 18 s, and `steady --uniform-writes` stayed level, at 1.87 times its data.

In the trials below designs took turns every second, or every 4 s where they defer work. A figure is the geometric mean of 11 to 48 seconds' p99, in ms, before and
after. Equal designs differ by about 10%, so only a row's trend means anything.

| Design | `MGET`s | Pipelines | |
|---|---|---|---|
| A busy loop rests after compaction | small 10.0 → 9.2 | | Kept |
| Compaction always rests that long | small 10.0 → 9.4 | | It would slow idle nodes for nothing |
| A key in flux asks all three, in a node | small 4.4 → 4.5, 10.3 → 8.9, 5.6 → 5.2; large 9.8 → 11.1 | small 5.5 → 4.3 | Kept (6393604), on weak evidence |
| Those two, and the next two | | large 7.3 → 6.4; shards' ports 8.4 → 7.8 | |
| Six generations of tasks in a turn | small 4.4 → 4.3; large 9.8 → 10.7 | small 5.5 → 5.1 | |
| Ask the third replica even if it is silent | small 10.3 → 10.2 | | |
| After a disagreement, ask the own replica again first | small 10.3 → 9.3 | | Asking all three does as well |
| Six generations, and hand-offs and replies at the end of a turn | small 4.4 → 4.8; large 9.8 → 11.9 | small 5.5 → 5.3; large 7.4 → 6.0 | |

The collector's share stayed. Two workers at nice 10, in place of one at nice 5, halved the harm of a collection and doubled its length: 31% of that node's commands were slow, and 29% of its
neighbour's. A quarter of the garbage is the copy of each value out of the cache, and no other source has over an eighth.

## Failed again: gathering a node's requests

**Nor was coordination the cost.** Of a node's CPU at 290,000 ops/s in `MGET`s (large), sockets and wake-ups had 25%, serving replica requests 19%, commits 10%, the log's
threads 8%, the coordinator about 13% and the Redis connections 5%. On the small machine the kernel had half. So batches between loops, and fewer objects for each read, were not built.

Earlier trials had spaced whole turns. This one spaced only the coordinator's requests, as the Java client does, and let acknowledgements ride with the next replies.
The product form (0aebb5c, removed in d86bdef) takes its gap from the loop's CPU. These are fixed gaps on the small machine, with six generations of tasks, as p50 / p99 in ms and server µs:

| Load | No gap | 0.4 ms | 0.8 ms |
|---|---|---|---|
| `MGET`s, 190,000 | 0.72 / 3.4, 19.1 | | 1.58 / 4.2, 16.9 |
| 270,000 | 1.11 / 5.5, 16.2 | 1.38 / 5.6, 15.6 | 1.99 / 6.6, 14.9 |
| 310,000 | 1.88 / 11.5, 15.7 | 1.97 / 10.6, 15.3 | 2.75 / 11.1, 15.1 |
| Pipelines, 230,000 | 0.84 / 4.9, 18.4 | 1.16 / 4.9, 18.2 | 1.60 / 5.4, 17.1 |

It saves CPU only where there is CPU to spare. Near the limit the loops' turns are long, and batch by themselves. It was not tried on the large machine.

## A search on a starved machine

At 831fb9a four clients took turns on one large cluster, each for two windows after 12 s of warm-up. A client's rate rose by a tenth after a hold, and fell after a miss. The VM ran for 7,940 CPU seconds
and waited 1,925 for its host, against 7 and 52 in the two earlier trials, so this proves nothing. No answer was wrong. Thousands of ops/s and the worse p99 in ms, holds in bold:

| Client | First round | Second | Third | Fourth |
|---|---|---|---|---|
| Pipelines, nodes' ports | 170: 135 | 155: 15.7 | 140: 12.2 | **128: 2.6** |
| Pipelines, shards' ports | 240: reads failed | 218: 11.5 | 198: 6.7 | **180: 3.7** |
| `MGET`s | 280: 528 | 254: 23.2 | 231: 10.1 | 211: 49.4 |
| Java | **560: 3.3** | 616: requests failed | **560: 4.9** | 616: requests failed |

## Six more designs, and where the cost lies

The goal was 400,000 ops/s in pipelines on twelve cores, or 30 µs an operation with every core full. The floor for the same messages is 6 to 12.

**The protocol is not the cost.** One loop in front of a store that answers at once took 0.69 µs for a pipelined `GET` of 1 KB and 0.89 for the mix, system
calls included, and made 540 and 820 bytes of garbage. So a parser for whole buffers, and finding commands without strings, were not built.

These are shares of a saturated process's CPU, on a busy 32-core machine, before the flat index:

| | Engine and its threads | Replica | Coordinator | Codec and transport | Redis code | Sockets and wake-ups | µs an operation |
|---|---|---|---|---|---|---|---|
| A node, pipelines, 180,000 ops/s on six loops | 38% | 10% | 15% | 9% | 7% | 11% | 36 |
| A gateway, 130,000 ops/s on two loops | | | 38% | 13% | 18% | 26% | 13 |
| A node, unpipelined, 60,000 ops/s on nine loops | 22% | 5% | 4% | 9% | 4% | 50% | 106 |

In the first two no method has over 5%, and the highest are those that first touch a key, a value or an old operation: cache misses. The third is turns. A read takes five, and
at that rate nearly each has a wake-up and a packet of its own: 4.2 packets and 1.7 context switches an operation.

37197df can switch six designs in a running process, and fe710ff removes them. They took turns every half second, in random order. A figure is the median of 9 to 11
turns' CPU in µs an operation, without the compilers. Its standard error is 0.3 to 1. Both machines were slow and noisy, so only the differences in a column count.

| Design | Nodes of 3 shards, 130,000 ops/s | Nodes of 2 shards on 8 cores, 130,000 | Gateway of 2 loops + its nodes, 70,000 |
|---|---|---|---|
| None | 52.7 | 43.1 | 19.7 + 61.5 |
| A read is coordinated on the loop that received it | 56.0 | 44.3 | |
| Every command is | | | 19.3 + 63.5 |
| Replies wait up to 250 µs for the rest of their pipeline | 52.9 | 43.5 | 20.0 + 63.0 |
| Requests to replicas gather, as the Java client's do | 51.9 | 43.5 | 19.6 + 61.1 |
| A loop loads a batch of hand-offs ahead, so that their misses overlap | 55.2 | 43.3 | 19.8 + 60.1 |
| Hand-offs leave at the end of a turn | 53.0 | 42.7 | 20.0 + 60.9 |

None was kept. The loops were 65 to 95% busy in all of them, and a loop spends what it saves on more and smaller turns, so this method hides gains of a few percent.

**Serving a read where it arrives** has a stronger form: the loop reads another shard's store itself, and sends one batch of confirmations to one partner. That needs an index
and a cache that other threads may read, whose entries now move at any change. It would save the hand-offs, whose wake-ups are 2 to 3% of a node at moderate load and under 1% when it is
saturated, and would move the cache misses from the command to the index. Borrowing the owner's loop while it sleeps, as the Java client's callers do, saves nothing here, since the
partner's reply wakes it anyway. The shards' ports have no hand-off at all and cost no less, [as measured above](#a-port-for-each-shard). So neither was built. What is left to gain
is in the store and the coordinator, and for unpipelined clients in the cost of a turn.

**Before and after.** On the slow 8-core machine, with three nodes of two cores and 100,000 keys, one run each of `bench load --via redis`. Cells are ops/s served, and µs an operation.
No rate met the latency objective there with either build, so the goals were not judged.

| Way in, and rate offered | 0dce02a | db1e9c6 |
|---|---|---|
| Pipelines, `--write-connections 12`, 150,000 | 148,800 at 39.7 | 150,000 at 37.0 |
| `MGET`s, 200,000 | 168,100 at 34.2 | 196,100 at 29.1 |
| `MGET`s, 260,000 | 193,600 at 30.0 | 182,300 at 32.0 |
| 384 unpipelined connections, 30,000 | 30,000 at 163 | 30,000 at 169 |
| A gateway's one core, 8 connections, 80,000 | 80,000 at 11.8 | 80,000 at 11.6 |

So the Redis path costs what it did, within the noise. The gains of the store don't show here, perhaps because writes through Redis keep their commits 1 ms apart.

**A wrong guess about a cold gateway.** On one core it failed requests for its first 10 s at 45,000 ops/s, and its compiler runs at nice 10. At nice 0 it failed 590,000 in 20 s, against 155,000,
though it was cheaper afterwards (18.7 µs against 22.2). The priority stays.

## What is left

[Past figures](past-figures.md#through-the-redis-protocol) has the same search on a quiet machine. `MGET`s held 315,000 ops/s once, but the Java client rose too, and the old build was not run there. So the
gain since 611269f may be partly the machine's. Shards' ports against nodes' ports, on one machine and at about the same tail, carried 300,000 for 220,000.

Past its limit the port does not degrade gently: on a large machine that was short of its host's CPU, 310,000 ops/s in
`MGET`s from a cold start gave 245,000 for two minutes, with timeouts, at 44 µs an operation against 37. That was not traced.

| Not built | Why |
|---|---|
| Requests and replies between two shards on one socket | At most 7% of the CPU, and each side's backpressure would then stop the other's replies |
| Moving connections off the top key's loop | Up to a tenth of that loop. A connection can move only while it is idle |
| Compiling without the steady-code flags | About a tenth of a node's user time, in one noisy comparison. They [protect the tail when a peer fails](replica-away.md) |

[The gateway](gateway.md) has a journal of its own, and [a later entry](redis-cost.md) accounts for the remaining cost.

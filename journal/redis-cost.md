# Where a Redis command's microseconds go

**Problem.** On twelve cores the nodes' ports held 119,000 ops/s unpipelined, 141,000 pipelined and about 280,000 in `MGET`s. The aims are 200,000, 400,000 and 550,000, and 60,000
for each core of a gateway. [Six designs](redis-capacity.md#six-more-designs-and-where-the-cost-lies) had gained nothing.

**Result.** A node's CPU for an operation fell by 8 to 11%, and one stall is gone. On a quiet twelve-core rig, pipelines at 7b91629 were served in full at 400,000 ops/s, for 27 µs each, but **missed** the objective in
three runs of three, with a p99 of 10.5 to 14.2 ms. At 340,000 it was 7.1 to 8.0. The other three aims were not judged there for this entry, and none is shown to be met. [Past figures](past-figures.md#pipelines) has the current figures.

Unless it says otherwise, a figure is from a slow 8-core virtual machine: three nodes of two shards on two cores each, 300,000 cached keys, and `bench load --via redis` with the standard mix on the other
two cores. Pipelines had 12 connections and 6 more for writes, and unpipelined runs had 192. Designs took turns every second, by switches in an uncommitted build, and a figure is the median of 7 to 15 seconds.
CPU repeats to about 3%, and p99 to about 20%. Its noise probe stalled for 2 to 10 ms in most seconds, and even the Java client had a p99 of 4.3 ms at 60,000 ops/s, so **it can't judge the objective**.

## The account

Shares of a CPU profile with kernel frames, scaled to the process's CPU without the compilers, in µs an operation. A sample in Java is charged to its innermost frame of ours. The first two changes below are in it.

| | A node, pipelines, 100,000 ops/s | A node, unpipelined, 45,000, turns 300 µs apart | A gateway's core, 55,000, on a busy 32-core machine |
|---|---|---|---|
| The kernel sends to clients | 1.8 | 15.1 | 2.7 |
| It sends to replicas | 5.2 | 9.4 | 3.5 |
| It receives | 1.6 | 5.6 | 0.9 |
| Sleeps and wake-ups, the metronome's too | 4.0 | 9.4 | 1.1 |
| Commit and background I/O threads | 4.9 | 10.5 | |
| Index and the rest of the engine | 7.4 | 9.7 | |
| Replica, with its timers and routine repair | 1.8 | 5.8 | |
| Coordinator | 5.1 | 6.6 | 3.1 |
| Codec, transport and Netty | 6.0 | 9.6 | 2.1 |
| Redis code, the hop between loops included | 3.4 | 6.5 | 2.5 |
| Collector | 1.5 | 1.5 | 0.2 |
| Parts under 1% each, and samples with no stack | 5.7 | 10.3 | 0.3 |
| **All** | **48.4** | **100** | **16.4** |

At 60,000 ops/s the mix cost 66 µs, and reads alone 35. The same mix from the dense Java client cost the nodes 36 and the client 21. So the port is mostly that client's work, moved onto the nodes' cores, and
with twice the packets since nothing gathers them. Reaching the floor of 6 to 12 would take the store's own cost down too.

Most of the cost is by the turn and not by the operation. The same nodes spent 98 µs at 30,000 ops/s, 53 at 70,000 and 32 at 160,000, and 24 at 200,000 in `MGET`s. That last is 41,000 a busy core, near the
46,000 that the aim for `MGET`s asks of each. **So the tail sets the limit, long before the CPU does.**

## What was kept

### Commits are hurried only where reads wait (046a097)

Every write by this protocol asked for commits 1 ms apart, because reads wait behind writes. But they wait only on a connection that pipelines both, and the manual tells users to avoid that. Now a connection asks
for it only in the 10 s after a read has arrived behind an unanswered write.

| Load | Always: µs, context switches, read p99, write p99 | Only then |
|---|---|---|
| Pipelines, 60,000 | 69.7, 1.01, 9.7, 9.3 | 66.1, 0.75, 6.2, 10.6 |
| Pipelines, 80,000 | 62.9, 0.68, 16.5, 18.8 | 58.5, 0.48, 15.8, 16.8 |
| Unpipelined, 45,000 | 108.1, 1.45, 9.3, 11.6 | 100.6, 1.08, 7.3, 10.4 |

That is 5 to 7%. The commit's message says a tenth, which was the commit thread's whole share. The price is about 2 ms more for a write under steady load, in which it also occupies a pooled connection.

### A lean first round for reads (04b4756)

A read made some ten objects and planned three times, though nearly all end when two replies agree. `FirstRound` is one object. At anything else it becomes a whole `Read`, which inherits its calls, so no request is repeated.

| Where | Without, µs | With |
|---|---|---|
| A node, pipelines, 80,000 | 58.5 | 57.6 |
| A node, unpipelined, 45,000 | 101.0 | 100.6 |
| A gateway's core, 45,000 and 80,000 (busy 32-core machine) | 19.1 and 12.1 | 18.0 and 11.7 |
| One loop of the Java client, 100,000 (the same) | 13.1 | 13.0 |

**We had expected a tenth,** from the coordinator's 18% of a saturated profile. Much of that is probably the first touch of a key, a route or a reply, which only moved to the next method. It stays for the gateway's 3 to 6%, which
near saturation was a median of 4.2 ms for 7.6. On nodes it is within the noise. The same arithmetic had promised 5% for one message that confirms a whole turn's reads, so that was not built.

### The status sweep (87b9651)

At 70,000 ops/s every second had a p99 of 7 to 17 ms beside a median of 1.2, also seconds with hardly any collecting or compiling. `SLOWLOG` showed replies that were ready and waited for an earlier one, and loops that ran milliseconds late.
Timing each task, beside the thread's wait for its core, found one that ran for 2 to 3 ms on average, once a second, on all of a node's loops at once. The control lane asks every shard for its status, and that visited a thousand partitions in one go.
A Java client hedges round it. A pipeline can't, and it meets the sweeps of its node's partners too.

It now takes 32 partitions at a time. On one node, turns of over 3 ms fell from 26 in 10 s to 5, and p99 at 60,000 ops/s from 11.7 ms to 8.4. Those are separate runs, and the second also had the engine's cheaper cleaning and a new compiler flag.

## What failed

| Design | Load | µs, before and after | Read p50 / p99, ms |
|---|---|---|---|
| Turns at least 150 µs apart | Pipelines, 60,000 | 66.1, 64.6 | 0.9 / 6.2, 1.2 / 9.9 |
| | Unpipelined, 45,000 | 100.6, 95.2 | 0.8 / 7.3, 1.2 / 6.7 |
| 300 µs apart | Pipelines, 60,000 | 66.1, 59.0 | 0.9 / 6.2, 1.8 / 8.0 |
| | Unpipelined, 45,000 | 100.6, 86.1 | 0.8 / 7.3, 1.8 / 7.6 |
| All loops of all nodes turn on one tick of 250 µs | Pipelines, 60,000 | 66.1, 61.4 | 0.9 / 6.2, 1.4 / 8.3 |
| A turn runs tasks for up to 3 ms, not 0.2, so that a read takes fewer turns | Pipelines, 70,000 | 60.7, 62.5 | 1.2 / 10.7, 1.2 / 10.6 |
| One partner for 5 ms, and no hedges | The same | 60.7, 59.3 | 1.2 / 10.7, 1.2 / 9.2 |
| Compaction always takes its longest rest | The same | 60.7, 58.8 | 1.2 / 10.7, 1.0 / 10.5 |
| Collector, compilers, control and background I/O at idle priority | The same | 60.7, 60.9 | 1.2 / 10.7, 1.0 / 7.5 |
| That, the rests and the long turns | The same | 60.7, 61.8 | 1.2 / 10.7, 1.1 / 9.5 |

Spacing turns saves up to 14% of the CPU and no tail, as it did [for a crowd](crowd-transport.md), where it was built and removed. Idle priority may help, but [starves a saturated node's collector](replica-away.md).
The rows at 70,000 were measured with the status sweep still in the tail, and are worth repeating without it.

Two ideas were dropped on paper. Datagrams between nodes would not help, since a packet costs the same to send by either protocol. Holding a write's third copy for the next packet would save about 0.15 packets an operation, and make replicas disagree for longer.

## Before and after

ba88fb7 against bfc9967, one run each, so the engine's changes count too. Cells are µs an operation, and read p50 / p99 in ms.

| Way in, ops/s | ba88fb7 | bfc9967 |
|---|---|---|
| Unpipelined, 45,000 | 105.4, 1.0 / 8.1 | 96.2, 0.9 / 7.7 |
| Pipelines, 70,000 | 58.2, 0.9 / 7.0 | 53.4, 0.9 / 8.2 |
| Pipelines, 160,000 | 34.8, 5.6 / 25 | 31.7, 4.0 / 22 |
| `MGET`s, 90,000 | 47.2, 1.4 / 7.2 | 43.5, 1.8 / 14 |
| `MGET`s, 200,000 | 27.3, 12 / 57 | 24.4, 2.7 / 20 |
| A gateway's one core, 60,000 | 16.6, 1.0 / 5.2 | 16.4, 0.7 / 3.1 |
| The same, 120,000 | 8.3, 2.4 / 17 | 8.3, 1.2 / 10 |

The host withheld up to a quarter of a core, and more from the second build in the two rows where its p99 lost. So a better tail at moderate load is **not shown** for the nodes' ports.

The gateway's rows are on three nodes of one core, with 100,000 keys, and its core is full in both. They are median seconds, not a hold. Two runs of `bench capacity --via gateway --gateway-cores 1` a quarter of an hour later **missed** both 60,000 (p99 35 and 131 ms)
and 48,000 (6.3 and 40). A hundred more virtual machines had been started by then, which may have slowed the host, but that was not traced.

`bench spike` through a gateway of two loops, on the busy 32-core machine, served 87,000 of 300,000 ops/s offered. From 5 s later no read failed, and p99 was 7.5 ms and lookups 9.0, against 7.7 and 8.8 before the spike. So it recovered, on a machine that missed the objective throughout.

## What is left

- After the sweep, a node still has about five turns of over 3 ms in 10 s, and most of its turns of over 1.5 ms were waits for the core. No one task leads. A quiet machine is needed to go further.
- A read waits for three loops, and its pipeline for all of the node's and their partners. Only serving a read where it arrives would change that, and it needs an index and a cache that other threads may read.
- Unpipelined, sending to the client and receiving cost 20 µs here whatever the design.
- Cold nodes that were offered more than they could serve stayed at 100 µs an operation for the whole 40 s, on the busy machine. The compilers had 5% of a node then, at their low priority. That is the likely cause, and was not tested.

## Commands on all keys

A scan lists one partition at a time, so an empty store is 2,048 round trips in a row: a second on a 0.5 ms network, and two with rests, where Jedis gives up at two. `KEYS`, `DBSIZE` and `FLUSHDB` therefore scan eight stretches side by side.
The bound of eight pages is the loop's and not the command's, since a client that times out and retries leaves its old walk running. Counting from the shards' own tallies would make `DBSIZE` instant, but those include expired keys and differ between replicas.

`SLOWLOG`'s explanation is the command's last word, not a seventh field, which some clients may not expect. Putting a wait into words is budgeted. At first ordinary writes, which often take 5 ms, spent that budget, and most slow reads had no explanation (bfc9967).

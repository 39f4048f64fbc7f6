# What coordinating an operation costs

[A later page](redis-tail.md) traces the crowd's stalls, and supersedes the guess about reloads and the crowd's account.

**Problem.** The aims were 15,000 ops/s a core for 256 Redis cluster clients, 45,000 pipelined, 35 µs in a Java crowd's clients, and a write p99 of 4 ms.

**Result. All four were missed.**

| Aim | What sets the limit |
|---|---|
| Pipelined | [Collections](collector.md) first. With G1, two windows at 24,000 a core had a p99 of 5.2 and 4.8 ms. Then CPU: 30 µs at 26,000, where the aim allows 22 |
| A Redis crowd | CPU. Quiet four-core nodes were saturated at 15,000 a core, at 65 µs, with ZGC. The node with the hottest key had nearly three times the slow reads of the others |
| The Java client | Packets. The kernel's sends and receives are 22 of 54 µs |
| Writes | Waiting. At 12,000 ops/s a core the median was 4.4 ms, 3.7 without spaced turns, and 3.1 with 1 ms commits too, for 25% more CPU. No tail was near 4 ms |

Unless it says otherwise, a figure is from `bench load` on three one-core nodes with 100,000 keys. The virtual machine was busy, and **its tails can't judge the objective**.
The nodes' compilers were moved to the generator's cores, and their CPU is left out. Without that, a full core was still compiling after 40 s, with a p99 of 200 ms.
Designs were switches, most of them kept in commit 7267c3d9, and took turns every 2 s. No answer was wrong.

On the unchanged `bench capacity`, with G1 and 110 s of warm-up, the crowd **missed every rate from 9,000 down to 5,500 a core**: p99 7.7 to 9.8 ms, and p999 22 to 43.
In a second run each window had a read of over 40 ms, though collections were 30 s apart. Part of that may be the rig, whose 256 clients seem to reload the topology together every 5 s.
With those spread out, in one run of an uncommitted build at 6,000 a core, two windows had 3.4 / 22 and 4.3 / 17, against 6.3 / 46 and 5.8 / 32. Reads of 35 ms remained, and were not traced.

## The account

Shares of a profile, scaled to the CPU without it, in µs an operation. The Redis columns are from before the changes below.

| | A node, Redis crowd, 11,000 a core | A node, pipelined, 20,000 a core | A Java crowd's clients, 45,000 |
|---|---|---|---|
| The kernel sends to Redis clients | 18.3 | 2.4 | |
| It sends to replicas | 4.0 | 3.9 | 18.6 |
| It receives, sleeps and wakes | 6.7 | 3.5 | 5.3 |
| Commit and background threads | 7.8 | 3.8 | |
| Engine | 8.2 | 5.4 | |
| Replica, with routine repair | 7.9 | 5.2 | |
| Coordinator | 5.9 | 4.3 | 9.1 |
| Redis code, with its buffers | 8.9 | 2.4 | |
| Codecs, transport and Netty | 8.4 | 4.6 | 9.4 |
| The generator | | | 9.2 |
| Metronome, collector and the rest | 8.5 | 5.1 | 2.8 |
| **All** | **84.6** | **40.6** | **54.4** |

No method of the coordinator or the Redis code stands out. The highest are those that first touch a route, a connection or a reply.

About 6.5 µs of the crowd's sends go to waking the generator's threads, which a node on a real network would not pay. The Java crowd's generator avoids that by turning on a tick, and the Redis one does not. We left the rig alone.

A loop spends whatever it saves on shorter turns, so a gain shows in latency sooner than in CPU.

## What was tried

Cells are server µs, and read p50 / p99 in ms.

| Design | Load, a core | Without | With | |
|---|---|---|---|---|
| Patience learns only from other nodes | Pipelined, 20,000 | 40.5, 1.08 / 6.8 | 41.4, 0.93 / 5.0 | Kept |
| A turn's replies go straight to the kernel | Crowd, 11,000 | 79.6, 1.51 / 10.6 | 80.4, 1.31 / 6.8 | Kept |
| | Crowd, 9,000, a slower host | 101.8, 2.06 / 9.0 | 103.2, 2.58 / 13.1 | |
| Prompt commits 2 ms apart on a busy loop, not 1 | Crowd, 11,000 | 82.3, 1.51 / 8.0 | 80.4, 1.31 / 6.8 | Kept |
| 4 ms apart | Crowd, 11,000 | 80.4, 1.31 / 6.8 | 77.5, 1.14 / 6.5 | On larger nodes more reads are behind writes |
| Ask both peers for the version | Pipelined, 20,000 | 41.4, 0.93 / 5.0 | 42.0, 0.97 / 6.9 | |
| Tasks run for 2 ms in a turn, not 0.2 | Pipelined, 20,000 | 41.4, 0.93 / 5.0 | 39.7, 0.88 / 4.1 | |
| | Crowd, 11,000 | 80.4, 1.31 / 6.8 | 80.2, 1.53 / 8.4 | |
| Requests to peers leave before replies to clients | Crowd, 11,000 | 79.7, 1.17 / 8.1 | 79.0, 1.05 / 6.5 | Within the noise |
| | Pipelined, 26,000 | 30.3, 0.97 / 5.2 | 30.5, 0.93 / 5.1 | |
| Reads don't hop to their key's loop | Crowd, 15,000, quiet four-core nodes | 65.0, 9.1 / 34 | 66.1, 11.4 / 37 | |

The first was a bug. Half of a node's replies are its own, and come at once, which pinned its estimate of the 98th percentile at 1 ms. So 4% of reads were hedged, and the budget then denied others.
The second is uncertain: it won over seven rounds, and lost over three on a saturated host.

Commands are now found without strings, and a route keeps its epoch. Each was about 1% of a profile of CPU or of garbage, and neither was measured apart.

Not built: sharing routes among partitions, which would gain about 2% of a client on three nodes and nothing on sixty; and pooling values' arrays, where one mistake is a wrong answer.

## Other loads

One run of 3 s each. Cost falls with load, so the rows don't compare.

| Load | Ops/s a core | µs an operation | Read p99, ms |
|---|---|---|---|
| Pipelined, 100 B | 25,000 | 31 | 5.5 |
| Pipelined, 16 KB | 4,000 | 165 | 6.0 |
| `MGET`s of 30 | 25,000 | 33 | 9.6 |
| A gateway's one core | 45,000 | 17 | 5.1 |
| Pipelined with TLS | 15,000 | 56 | 32 |
| A crowd with TLS, and G1 | 7,000 | 130 | 10 |

TLS is the worst, and was not improved. The JDK's engine takes about a tenth of a node's CPU, and makes nearly a third of its garbage. A native engine is the next thing to try.

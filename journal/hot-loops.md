# Giving a busy loop its core

This replaces the collector of [the JVM](jvm.md), the priorities of [cold code](cold-code.md), and two thresholds of [copying's pace](copy-pace.md).

## Where slow reads waited

`lost`, `storm` and `rolling` missed 5 ms on the Slice. Throwaway probes put the replica's clock into each reply, and logged the calls of sampled reads.
Walking back from a read's last reply split its time, and `perf` said who had the core meanwhile. All runs were on a 32-core VM at 120,000 ops/s, mostly with a million keys, once each.

| Of the slowest 2% of reads, once a dead node is sealed out | Share |
|---|---|
| Waiting for a node's loop, to be read or to be sent | 85 to 90% of their time |
| The disk; write-backs | 3%; 3 to 6% |
| At the two busiest loops of ten, presumably those of the hottest keys | 50 to 95% of that wait |
| Meanwhile their cores ran the loop | 70 to 78% |
| The collector; the compilers; the control thread | 7 to 17%; 6%; 3 to 7% |

No single task was long: in one profile, a loop did much the same during slow reads as at other times. It needed 75% of its core, and got little more.

## What was tried

Hosts differed by a fifth in CPU, which at this load doubles a tail. So most variants took turns within one rebuild. Cells are read p99 in ms, without and with the change, one pair a run.

| Change | Without, with | Kept |
|---|---|---|
| ZGC's worker at nice 13, not 5 | 28, 13; and 22, 15 in the same run's other turns | Until G1 |
| Compilers, collector and control at nice 19, not 10 to 13 | 13.4, 9.0; 18.8, 12.4 | Halfway: 15 and 13 |
| Slices wait while the loop is late (`GivingWay`) | 12.5, 10.7; 18.7, 14.3; 9.6, 9.2; 6.0, 5.1 | Yes |
| Replies forecast a wait from the loop's load, and versions are read elsewhere | 28, 22; and 13, 15 | No. The loops' loads stayed 9 points apart |
| Time slices of 100 µs for the side threads | 12.1, 11.4; 16.4, 17.0 | No |
| Turns of about 0.3 ms, not 0.5 | 12.6, 11.0; 18.3, 14.8; 9.5, 9.4; 5.3, 5.9 | No |
| No hedges but for silent replicas | 12.8, 10.2; 19.5, 14.7; 9.6, 9.1; 5.6, 5.6 | No. It helps only near saturation |
| A reply is late after 3 ms, not 1 | 9.5, 9.3; 6.1, 5.1 | No |
| A late loop doesn't hurry commits for write-backs | 9.6, 9.2; 4.9, 6.3 | No |

Differences under a fifth are within the noise. Nice 19 was not taken: it doubled p999 in one run, and would leave the control thread 1.5% of a saturated core.
Less inlining, tenuring at once and a heap of 800 MiB showed no gain under ZGC, in whole runs.

Two more changes were not measured by themselves:

- Copying was owed a fifth of the loops, counted in its slices' own time. Slices are a small part of its cost, so it never had that share, and sped up until reads were slow. It now stops at 60% busy.
- A returning replica lists first the partitions that are asked most (`ListingLine`), so a hot key's write-backs end sooner.
  Fencing each partition only just before its listing would do the same, but would lengthen the time in which a second death stops it.

## G1, after all

We first kept ZGC, at nice 17 with twelve workers (e16b280c). But a cycle also slows the loop itself, we presume through its barriers, and at a low priority it lasted for 0.4 to 1.7 s.

| `lost` | Calm | 5 s after the kill | Seconds 20 to 35 | 35 to 50 | Pauses: median, longest | Three copies, s |
|---|---|---|---|---|---|---|
| ZGC, two runs | 2.5, 2.8 | 6.2, 7.0 | 8.5, 7.0 | 10.3, 12.8 | | 36, 40 |
| G1, tenuring at the second collection (chosen) | 2.6 | 6.2 | 6.5 | 4.1 | 10, 36 | 31 |
| Tenuring at once | 2.4 | 6.4 | 6.4 | 5.1 | 8, 24 | 31 |
| A young generation of 60 MiB | 2.7 | 4.9 | 7.0 | 5.3 | 6, 12 | 32 |

G1's rows also have compact headers and huge pages, and their rebuilds ended within the last column. A small young generation pauses more than twice as often, since 4 ms of each pause is fixed.
The earlier verdict against G1 came from a light load, at which a concurrent collector is free. Floods and large heaps have had only the short checks.

## The result

Commit f81f4038, without probes, in the short forms. The first row is from before this work.

| Run | Core-seconds that the host withheld | Windows met | Worst p99 / p999 | Three copies, s |
|---|---|---|---|---|
| `lost` at a3c85099, three runs | | 12 of 24 | 8.1 / 16, 6.5 / 21, 7.1 / 12 | 53 to 56 |
| `lost`, 2 million keys | 2 | 8 of 8 | 4.8 / 17 | 50 |
| | 221 | 3 of 9 | 37 / 59 | 61 |
| | 465 | 1 of 9 | 53 / 78 | 61 |
| `rolling`, 500,000 keys | 9 | 27 of 27 | 4.3 / 10 | |
| `pause`, then `storm` | 286 for both | 1 of 4, 2 of 7 | 52 / 83, 50 / 84 | |

Where much was withheld, `lost` missed even before the kill. On a host that withheld at most 3 core-seconds, 6697e5e1 then met every window in three runs of three, with a worst p99 of 3.8, 4.2 and 4.3. In turn with it, 0.3.0 had 160, 41 and 253.

## What remains

- Until the seal, half of the slow reads need a write-back. The crowd's threads also stall at the kill, once for 39 ms.
- A rebuild adds about 9 points to the loops, and the compilers take 12% of each core during it.

The steering that lost is in commit b1daf4a2.

# The collector and the Redis port's tail

G1 has since [become the default](hot-loops.md#g1-after-all), which supersedes the last section.

**Problem.** Under pipelined load most seconds had a read p99 of 4 to 6 ms, and about one in five had 30 to 50. So nearly every 10 s window missed.

**Cause.** ZGC's log and the slow reads matched. A young cycle came every 8 s and lasted 120 to 550 ms, though only 2 to 3 MB were alive. The slowest reads, of 40 to 50 ms, came just after its two changes of phase.
We infer that the loop then pays for barriers, but did not profile that. A Java client hedges round such a node, and a Redis client can't.

All figures are single runs of `bench load --via redis` on three one-core nodes of a busy virtual machine, with the nodes' compilers moved to other cores.

## A collector for each node, under one load

The host's noise is then the same for all three. Latencies are timed inside the node, for 30 s.

| Heap, ops/s a core | Collector | Reads over 4 ms | Slowest, ms | Loop + concurrent collector, µs | Pause or cycle, ms |
|---|---|---|---|---|---|
| 1 GiB, 20,000 | ZGC, nice 5 | 6.6% | 49 | 34.2 | 180 to 1,040 |
| | Serial | 3.8% | 22 | 32.0 | 10 to 19 |
| | G1 | 3.6% | 44 | 32.5 | 10 to 26 |
| 480 MiB, 18,000 | ZGC, nice 13, six workers | 3.9% | 40 | 38.5 | 190 to 350 |
| | ZGC, nice 13, one worker | 3.5% | 47 | 38.1 | 260 to 380 |
| | G1, tenuring after one collection | **1.0%** | **16** | **34.6** | 6 to 9 |

All but the first had compact headers. Serial and G1 also had huge pages and compressed references, which ZGC can't have here. Those parts were not measured apart.

## Whole clusters

Read p99 of each 10 s window, in ms.

| Ops/s a core | ZGC | G1 |
|---|---|---|
| 20,000 | 15.4, 20.7, 22.8 (nice 5, and a noisier host) | 5.9, 4.2, 3.6 |
| 24,000 | 13.0, 9.3 (nice 13, twelve workers) | 5.2, 4.8 |

## Wrong guesses

- **Less garbage** was the plan. But a quarter of an operation's 6 KB is values, and no other class has over 4%. Even half as many cycles would cover over 1% of the time.
- **[G1 lost before](jvm.md#zgc-not-g1)** for its pauses. That was at a light load, where a concurrent cycle does no harm.

## Why it is not the default

G1 was not measured through a lost node, where nobody can hedge round a pause, nor in `overload`, nor on more than two cores. On two, with 2,048 partitions, the two pauses that we looked at took 14 and 23 ms.
A short flood of 16 KB values left at most 79 MB after a collection. So it was at first only a setting.

# The runs behind 0.4.0's figures

Every run made for that release's page on performance, with the commands in its `docs/reference/benchmark-commands.md`. [The chart](charts/lost-0.4.0.svg) is of `lost`. Each section had a 32-core AMD EPYC VM of its own. No run that ended had a wrong answer.

Windows are read p99/p999 in ms. `!` counts failed requests, and `*` marks a stall of the noise probe. CPU is µs an operation, server + client. Steal is the seconds of CPU that the host withheld during the windows.

## Scenarios, at 56234b2b

One run each, in this order. "Then" shares the cluster of the row above.

| Scenario | Events, by second | Windows | Write p99 | CPU | Steal |
|---|---|---|---|---|---|
| `lost` | Killed 10, removed 15, whole 66 | 2.5/3.6 4.0/10 4.8/17 3.7/12 3.7/11 3.3/6.8 2.9/4.5 2.4/3.4 | 14 | 67 + 62 | 1 |
| `pause` | Frozen 6, cut off 23, healed 29 | 2.6/5.2 2.9/5.3 3.0/6.3 2.9/4.6 | 8.8 | 66 + 62 | 0 |
| Then `storm` | Killed 6, started 24, whole 62 | 2.7/6.1 2.8/11 2.6/9.0 3.2/9.3 2.4/3.2 2.2/2.9 2.1/2.8 | 9.1 | 65 + 60 | 1 |
| Then `rolling` | Restarts at 6, 50, 95, 138, 184, 226 | 2.3/4.2 2.9/6.7 3.6/6.6 2.3/3.1 2.2/2.9 2.5/7.5 2.8/5.5 2.3/3.1 2.4/3.4 2.5/6.6 3.7/6.8 2.6/4.2 2.4/3.3 2.8/4.5 3.5/13 4.1/7.5!1 2.4/3.6\* 2.2/3.1 2.5/5.2 3.2/7.7 2.3/3.7 2.2/2.9 2.4/3.7 3.3/8.9 4.0/8.4 2.5/3.5 2.2/3.1 2.2/2.9 | 11 | 66 + 59 | 3 |
| `zone` | Killed 10, started 30, whole 67 | 2.6/4.2 13/30 5.9/12 6.8/17 5.3/13 2.7/4.0 2.4/3.4 2.3/3.1 | 27 | 69 + 62 | 1 |
| Then `gray` | Lossy 10, slow syncs 20, restart 30, healed 54 | 2.2/3.2 2.7/4.0 2.5/8.0 6.5/17!55592 32/283!7297 4.2/9.8 2.5/3.4 2.2/2.9 | failed | 65 + 65 | 0 |
| Then `debt` | Held 10, released 40 with 2,022 MiB | 2.1/2.9 1.9/2.7 2.0/2.7 2.0/2.8 2.3/3.4 2.2/2.9 | 9.2 | 58 + 58 | 1 |
| `conditional` | Killed 22, started 29, one key 72, one cell 81 | 872/1008!91\* inf!489539\* inf!286538\* inf!95398\* 9.9/22!1 9.9/21 8.3/17 8.6/289 4.3/6.9 | failed | 92 + 82 | 11 |
| Then uniform `lost` | Killed 10, removed 15, whole 90 | 3.1/5.7 4.1/14 6.6/19.7 7.9/23 18/47 14/48 7.4/18 8.6/20.1 8.9/16 5.8/14 | 26 | 73 + 66 | 5 |
| `grow` | Two join 10, one leaves 70 | 2.4/3.5 3.7/10 4.9/10 4.0/8.5 3.2/5.0 3.0/5.0 2.6/3.7 3.9/6.9 3.9/9.2 2.5/3.9 | 17 | 92 + 69 | 10 |
| `lost` through a gateway | Killed 10, removed 15, whole 42 | 26/39 14/23 15/28 17/37 10/19 | 30 | 60 + 105 | 1 |
| `conditional` with 32 incrementers, on another VM | Killed 15, started 20, one key 60, one cell 69 | 40/55 16/34 13/26!45 9.5/20.1!15 8.2/15 5.4/11 3.6/16 3.3/5.3 | 62 | 91 + 72 | 2 |

None of the misses was traced. The reasons for the failed request in `rolling` and the five failed reads in `gray` were not kept.

In `conditional` the generator's cores were full and its probe stalled, so we suspected the rig's 256 extra client threads. With 32 the generator was 66% busy and the collapse was gone.
But the objective was still missed in calm, and the replicas refused requests as overloaded. So the rig is only part of it.

| Incrementers | Increments' p99: calm, node dead, node returns | One key, a second | `GEOADD` p99 | `GEOSEARCH` p99 |
|---|---|---|---|---|
| 256 | 1,800, 559 and 1,315 failed | 4,891 | 1,024, and 47 failed | 200 |
| 32 | 70, 105, 106 | 1,380 | 67 | 5.6 |

## Capacity, at 56234b2b

In this order. During the first four rows the host withheld about 3,900 s of CPU in 810 s, so they say little. After them it withheld 39 s in all. Rates are thousands of ops/s.

| Run | Missed, with that window's p99 | Held | Tail | CPU |
|---|---|---|---|---|
| 0.3.0 | 188: 50 | none | | 50 + 58 |
| Valkey, three shards | 180: 61; 117: 50 | none | | 24 + 44 |
| Valkey, six shards | 180: 33; 117: 24 | none | | 37 + 52 |
| Crowd | Nine rates, from 252 (20) down to 108 | 98 for 50 s | 1.8/2.6 | 59 + 66 |
| 0.3.0 | | 188 for 30 s | 2.3/5.4 | 54 + 56 |
| Cassandra | No result within the 200 s allowed | | | |
| Dense | 1,050: 24; 914: 27 | 795 for 20 s | 4.3/7.2 | 11.4 + 9.8 |
| Crowd | 252: 5.3 | 227 for 310 s | 3.1/9.2 | 37 + 44 |
| 0.3.0 | | 188 for 30 s | 2.9/6.8 | 54 + 56 |
| Valkey with `WAITAOF` | 180: 23; 117: 14; 76: 7.8 | 49 for 20 s | 4.6/8.4 | 55 + 79 |
| Hashes | 100: 18; 70: 7.0; 49 and 34 by a write p99 of 34 and 21 | none | | 278 + 123 at 34 |
| Crowd | 252 after 100 s: 5.6; 227 after 20 s: 9.8 | 204 for 230 s | 2.4/4.7 | 38 + 44 |

The hold at 227 had one window with a stall of the probe, which is not judged. The worst write p99 with that window was 24 ms.

Long holds give less than [holds of 20 s](past-figures.md#the-crowd-in-short-holds) did, since a single window ends one. At 227 most windows had a p99 near 2.5 ms.
These runs give no fair ratio to 0.3.0: its holds were a tenth as long, and it held the first rate that it was offered.

## Runs with expiry reported wrong answers

The last quiet runs, which included loads with expiry, reported wrong answers. Their output was not kept, and none of their figures is published.

The rig is the likely cause. With `--then`, its checker keeps the first load's terms, so it expects values to live for the first `--ttl-millis`. These runs had three nodes, 100,000 keys and 15,000 ops/s:

| Load | Result |
|---|---|
| Half of the writes expire after 5 s, from the start; twice | No wrong answer |
| They expire after 30 s, and `--then` shortens that to 5 s | Thousands of "absent, but it was written" |
| None expires, and `--then` turns expiry on | The generator throws in `Ledger.begin` |

[The rig was mended later](bugs/ledger-misjudges-expiry.md), and these three were repeated.

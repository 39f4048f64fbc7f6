# Old against new, after the work on debts and rebuilds

**Verdict.** A rebuild is about three times as fast, and now meets the objective, but misses 250 MB/s. A lost node is replaced a little sooner, with about the same tail.
Sizes level off in a long run. Capacity did not get a new design, and [the tail in `zone` and `gray`](tail-in-failures.md) is still missed.

*Old* is 7ffe9912. The two sides took turns on a 32-core AMD EPYC VM. Tails are read p99 by window, in ms. *Withheld* is the seconds of CPU that the host withheld. No answer was wrong.

## A rebuild

`bench rebuild --form short --cores 0-30 --time-scale 0.1 --keys 2500000 --warm-up 10`, which offers 95,000 ops/s. *New* is a1344f7c. [Each change's own gain](rebuild-pace.md) is from an earlier trial.

| Side | Withheld | Kill to whole, s | MB/s from the first value | Windows |
|---|---|---|---|---|
| Old | 25 | Over 70, when our time limit ended it | | 2.7, 6.1, 5.3, 5.1, 4.7, 4.8, 3.5 |
| New | 5 | 39 | 144 | 3.6, 2.6, 3.7, 3.9, 2.2 |
| Old | 14 | 89. The limit ended it before its last check | | From the third: 5.5, 4.9, 4.9, 4.2, 4.4, 3.2 |
| New | 2 | 39 | 153 | 3.7, 2.3, 3.5, 3.8, 2.4 |
| Old | 6 | 74 | 50 | 3.7, 2.4, 5.3, 4.5, 4.6, 4.8, 4.5, 3.2 |
| New | 3 | 39 | 144 | 3.8, 2.6, 3.9, 4.0, 2.5 |

What stands in the way of 250 is the six seconds in which the pace rises, of 18 in all. A larger node should come closer, but none was timed.

## A lost node

`bench lost --form short --cores 0-30 --time-scale 0.35 --keys 1000000 --warm-up 10`. *New* is 35cfe80d, which has the debts and the new pace, but not the collector's changes. No request failed.

| Side | Withheld | Three copies, s | Windows | Server CPU, µs an operation |
|---|---|---|---|---|
| Old | 269 | 42 | 42, 17, 43, 50, 5.3, 3.7 | 70 |
| New | 1 | 30 | 3.2, 3.8, 5.7, 5.0, 2.6 | 67 |
| Old | 1 | 34 | 3.5, 3.9, 5.3, 3.6, 2.9 | 65 |
| New | 1 | 30 | 3.3, 4.1, 6.3 with a stall of the probe, 4.6, 2.5 | 66 |
| Old | 1 | 32 | 4.6, 4.8, 4.6, 4.3, 2.7 | 65 |
| New | 1 | 27 | 3.3, 3.9, 4.6, 3.4, 2.5 | 64 |

Both sides miss a window in some runs, which an earlier single run with a longer warm-up had not shown. The new pace may cost up to a millisecond there, but three pairs can't say.

## A lost zone

`bench zone` with the same options. *New* is c5b1199a. No request failed, and no host withheld over 5 s. A star marks a stall of the probe.

| Side | The kill, sealed (three), the return, calm (two) |
|---|---|
| Old | 9.9, 4.4, 3.8, 3.7, 10.6, 3.5, 2.5 |
| New | 6.3, 3.1, 3.5, 3.6, 6.5, 3.1, 2.5 |
| Old | 10.9, 5.2, 4.3, 4.4, 8.8, 3.0, 2.4 |
| New | 5.6*, 3.2, 3.5, 3.3, 4.4, 2.3, 2.1 |
| Old | 28.8*, 3.2, 3.2, 4.2, 4.8, 2.6, 2.1 |
| New | 6.6, 2.8, 2.7, 3.6, 5.6, 2.6, 2.2 |

The kill's window is better in each pair, and still misses. The gain is that of all changes together. `gray` was to follow each run, but gave no verdict.

## The long run

`bench upkeep --cores-per-node 1 --generator-cores 2 --clients 16 --keys 300000 --rate 6000 --capacity 10000` on 9952fb00. That is 8,000 ops/s on three one-core nodes, and not the full rig.
Its cores were shared with a test run, and the host withheld up to a third of them. So the nodes were starved throughout, and **only the sizes mean anything.** Cells are the worst node's peak.

| Minutes | Index, MB | Tombstones | Disk, MB | Resident, MB | Repair, expiry and purge, as shares of their bounds |
|---|---|---|---|---|---|
| 0 to 5 | 29 | 91,000 | 683 | 2,280 | 1.04, 0.30, 0.85 |
| 5 to 10 | 28 | 92,000 | 658 | 2,389 | 0.51, 0.24, 0.48 |
| 10 to 15 | 28 | 92,000 | 619 | 2,406 | 1.08, 0.36, 0.86 |
| 15 to 20 | 28 | 96,000 | 610 | 2,404 | 1.27, 0.39, 1.20 |
| 20 to 25 | 28 | 88,000 | 576 | 2,406 | 0.62, 0.21, 0.73 |

Nothing grows, but repair passed its bound at times, and purging once. The first restart took 81 s, and the generator later failed requests for lack of CPU. The full rig has yet to run it.

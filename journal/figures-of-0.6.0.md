# Every run behind the figures of 0.6.0

**Verdict.** Hashes hold six times what 0.5.0 does. The Java crowd held one step (10%) more than 0.5.0 in both pairs on a fairly quiet host. The Redis crowd held one step (13%) **less** in two pairs of three.
Every target of capacity is missed, but for the dense client's. No run that ended had a wrong answer.

[Performance](../docs/performance.md) sums these up, and has [the commands](../docs/reference/benchmark-commands.md). Each of four batches had a 32-core AMD EPYC VM of its own.
Their commits were db1ab5ca5 (A), f46ed7783 (B), 14bb35bb2 (C) and 6a2eef608 (D). D has the release's code. Only D has the last changes to the Redis port's admission and to catching up.

Latencies are read p99/p999 in ms, and `w` is write p99. CPU is µs an operation, server + client. *Withheld* is the seconds of CPU that the host withheld in the whole run.

## Capacity

Rates are thousands of ops/s on twelve cores, held for 20 s. Where nothing missed, nothing higher was tried. 0.5.0's nodes and Valkey were driven by this release's Redis generator.

| Load | Batch | Build | Missed | Held | Tail | CPU | Withheld |
|---|---|---|---|---|---|---|---|
| Java crowd | A | 0.6.0 | 288, 262, 238, 217 | 197 | 3.6/7.4 | 43 + 51 | 347 |
| | A | 0.5.0 | 288, 262, 238 | 217 | 2.7/6.5 | 40 + 47 | 129 |
| | B | 0.6.0 | | 262 | 3.0/5.3 | 35 + 44 | 1 |
| | B | 0.5.0 | 262 | 238 | 3.8/7.5 | 40 + 47 | 4 |
| | C | 0.6.0 | 288 to 197. Millions failed while 11 to 20 cores were withheld | None | 14/22 | 41 + 50 | 2,343 |
| | C | 0.5.0 | 288 to 197 | None | 17/29 | 41 + 48 | 839 |
| | D | 0.6.0 | 288, 262 | 238 | 4.5/8.4 | 39 + 47 | 40 |
| | D | 0.5.0 | 288, 262, 238 | 217 | 3.8/7.4 | 41 + 47 | 29 |
| The same for [300 s](where-the-time-goes-on-one-machine.md) | C | 0.6.0 | 240 and 211, with 8 to 12 cores withheld | 186 | 2.6/7.7 | 42 + 50 | 706 |
| Redis crowd | A | 0.6.0 | 115, 100, 87 | 76 | 4.1/10 | 140 + 51 | 12 |
| | A | 0.5.0 | 115, 100 | 87 | 4.2/8.9 | 121 + 47 | 3 |
| | A | Valkey | 100, 75, 56 | 42 | 4.0/17 | 56 + 73 | 1 |
| | B | 0.6.0 | 100 | 87 | 4.9/9.2 | 122 + 47 | 1 |
| | B | 0.5.0 | 100 | 87 | 4.9/9.9 | 126 + 48 | 1 |
| | C | 0.6.0 | 100 | 87 | 4.8/8.7 | 122 + 46 | 1 |
| | C | 0.5.0 | | 100 | 4.9/18 | 111 + 42 | 0 |
| | C | Valkey | | 75 | 4.5/5.3 | 36 + 49 | 0 |
| | D | Valkey | 100 | 75 | 4.8/6.9 | 36 + 51 | 1 |
| Hashes | A | 0.6.0 | 168, 146 | 127 | 3.0/5.0 w16 | 74 + 60 | 11 |
| | A | 0.5.0 | 31 | 22 | 2.4/3.1 w16 | 396 + 163 | 1 |
| | C | 0.6.0 | 160, 144 | 130 | 3.2/5.2 w18 | 75 + 61 | 7 |
| | C | 0.5.0 | 31 | 22 | 2.3/3.0 w16 | 397 + 163 | 1 |
| | D | 0.6.0 | 160 | 144 | 3.4/5.2 w18 | 67 + 54 | 1 |
| Dense | A | 0.6.0 | 940 | 799 | 4.5/6.5 | 11 + 10 | 1 |
| | A | 0.5.0 | 940 | 799 | 3.8/5.6 | 11 + 10 | 1 |
| | C | 0.6.0 | 940 | 799 | 4.5/8.4 | 11 + 10 | 1 |
| | C | 0.5.0 | 940, 799 | 679 | 3.7/5.8 | 13 + 11 | 1 |
| | C | eb6d91f | 491, 417. At 355, 302 and 256 reads held, but debt grew | None | | 32 + 21 | 2 |
| | D | 0.6.0 | 940 | 799 | 3.7/7.8 | 11 + 10 | 1 |

Hashes miss by their write p99 alone. At 100,000 the Redis crowd's p99 was 5.5 to 6.2 on 0.6.0, and 4.9 to 14 on 0.5.0, so three pairs don't show which is better.

## Scenarios

All are of 0.6.0. `!` counts failed requests, and `*` marks a stall of the noise probe. "Then" ran on the rig of the row above. The host withheld 23 s in A's run, and under 7 s in each other.

| Scenario | Batch | Windows | Notes |
|---|---|---|---|
| `zone` | A | Not kept; 3 of 7 met, and the worst was 7.9/23 | None failed |
| Then `gray` | A | 2.3/3.3 2.5/6.5 3.6/18!47554 53/187!24495 12/43!5 | Only writes failed |
| Then uniform `lost` | A | 3.6/10 6.7/19 4.9/19 3.7/11 3.3/7.5 3.2/6.8 3.5/8.4 3.1/8.0 3.5/7.7 3.8/11 3.8/8.1 3.3/7.4 4.2/8.6 4.8/13 4.9/14 4.8/13 5.9/15 7.3/24 9.4/27 8.3/25 15/47 13/44 7.7/23 | Three copies in 209 s. The late rise was not traced |
| `zone` | B | 6.3/19 2.6/8.0 2.7/9.7 2.7/8.7 5.7/11 2.4/3.7 2.2/2.9 | It misses at the kill, and in the return |
| Then `pause` | B | 2.3/5.7 2.6/4.2 2.2/4.3 2.7/4.6 | |
| Then `storm` | B | 2.2/4.5 2.3/5.6 2.1/6.1 2.3/9.9 2.4/6.8 2.6/3.9 2.2/2.9 | Votes in 24 s, whole in 35. Moved 93 MiB for 98 |
| Then `lost` | B | 2.3/5.3 3.5/12 3.4/9.0 3.4/8.9 3.2/6.4 3.3/5.8 2.9/4.3 | Three copies in 52 s |
| Uniform `lost` | B | 2.7/6.9 5.4/15 4.9/18 3.5/11 3.6/8.7 5.1/18 3.7/8.4 3.7/8.0 3.3/5.6 3.1/5.1 2.9/4.3 2.7/4.2 | Three copies in 104 s |
| `grow` | C | 2.3/3.5 2.5/4.0 2.4/4.4 2.3/9.1 4.1/11* 3.5/7.5 3.0/4.6 2.9/12 2.4/4.0 3.2/6.8 3.1/6.6 | A `debt` after it could not connect, probably to the node that had left |
| `lost` through a gateway | C | 5.4/10 7.0/14 9.6/19 7.7/18 5.2/10 | It misses before the kill too |
| `conditional`, 32 incrementers | C | 2.8/5.0 4.2/14 4.0/13 4.3/15 5.7/13 3.3/14 2.7/3.7 | An increment's p99 was 12 ms in calm, 24 at the kill and 19 in the return. One key took 3,790 a second, of the 5,000 wanted |
| `debt` | D | 2.3/3.2 2.2/3.0 2.2/3.1 3.6/7.5* | One window of four was disturbed, so it proves little |
| Then `rolling` | D | 2.5/5.5* 2.5/8.1 2.3/6.6 2.8/6.4 2.5/5.4 2.3/7.0 2.5/5.4 2.5/3.9 2.8/9.0 2.4/8.6 3.0/6.2 2.8/4.8 2.8/9.4 2.5/8.8 3.4/7.7 2.9/8.4 2.5/8.3 2.9/7.6 2.7/4.0 2.7/10 2.4/7.0 | Our time limit ended it in the sixth restart, so it has no verdict and no count of wrong answers |
| `rebuild`, 2.5 million keys | D | 3.4/14 2.3/12 3.8/13 5.1/14 5.1/12 5.2/13 4.5/13 4.6/12 3.8/10 3.6/7.7 | Ended likewise, over 90 s after the wipe. That is under 30 MB/s, start-up included |
| `spike` | D | Java: 2.6/4.0 inf!505567 3.4/5.8. Redis: 147/228 16/44 inf!444892 10/42 | 132,066 and 51,942 served a second. The capacities were given, not searched for, and the Redis crowd missed before its spike too |

## Commands

One run of C. None failed. The Redis load has 192 connections to three nodes of one shard, and does not check answers. The Java load has 512 callers, and found all 496,296 charges.

| Client | Command | A second | p99 | Server CPU | Bytes logged, in all three copies |
|---|---|---|---|---|---|
| Redis | `SET` of 1 KB | 36,879 | 9.1 | 75 | 3,011 |
| | `INCR` | 22,864 | 18 | 133 | 20 |
| | `HSET` | 23,361 | 17 | 132 | 3,107 |
| | `GEOADD`, 200 cells of 1,000 | 20,169 | 20 | 156 | 1,927 |
| | `GEOADD`, 4 cells of 100,000 | 25,211 | 13 | 94 | 1,745 |
| | `INCR` of one key | 38,742 | 7.9 | 49 | 1 |
| | `ZADD` to one set of 10,000 | 30,400 | 9.9 | 67 | 1,714 |
| Java | Set | 76,290 | 12 | 38 | |
| | Increment | 36,552 | 33 | 85 | |
| | Charge on three keys, twice | 21,107, 20,684 | 49, 54 | 158, 159 | |

The larger cells probably cost less because four keys share more commits than 200 do.

## What is left

- Three runs of each scenario, and `steady`, `debt` and `storm` at full length. `rolling` and `rebuild` to their end.
- A third run of 0.5.0 for hashes and the dense client, and two more of eb6d91f.
- The five-minute hold at higher rates, and `conditional` with its default number of incrementers, which earlier builds could not serve.
- Trace the rise in the first uniform `lost`. A new chart for the README.

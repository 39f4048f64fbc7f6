# The crowd, before and after

The baseline is 0dce02a: the product of 42765c5, with [the crowd's generator](crowd-generator.md). The builds took turns on one machine, and every run is here. No run reported a wrong answer.
[Past figures](past-figures.md#a-crowd-of-256-clients) has the commands. *Steal* is the mean number of cores that the host withheld during a run. Tails are p99 / p999 of the worst window, in ms.

## Capacity

The aims were 20,000 ops/s a server core, and twice the baseline. A 32-core VM, with holds of only 30 s. No operation failed in a hold.

| Commit | Held, ops/s | Tail | Server + client µs | Packets | Switches, server | Generator | Steal | Trials before it, in thousands; misses in brackets |
|---|---|---|---|---|---|---|---|---|
| 0dce02a | 95,813 | 3.2 / 8.1 | 101 + 108 | 5.6 TCP | 0.94 | 54% | 0.43 | (140), (108), 83, 94, 101 |
| fcdbe5f | 197,136 | 3.4 / 6.5 | 50 + 64 | 5.0 UDP | 0.40 | 67% | 0.42 | 140, 182, (237), 208, (222) |
| 0dce02a | 82,551 | 3.5 / 6.5 | 111 + 117 | 5.7 TCP | 1.18 | 51% | 0.08 | (140), (108), 83, 94, (101), (90) |
| fcdbe5f | 240,007 | 3.2 / 5.8 | 44 + 56 | 5.0 UDP | 0.31 | **71%** | 0.07 | 140, 182, 237, (308), (270), 253 |
| 0dce02a | 109,243 | 4.4 / 9.2 | 95 + 102 | 5.6 TCP | 0.75 | 59% | 0.10 | (140), 108, (123), 115 |
| fcdbe5f | 224,770 | 3.4 / 6.5 | 47 + 59 | 5.0 UDP | 0.32 | **70%** | 0.17 | 140, 182, 237, (308), (270), (253) |

Twice the baseline held in every pair. The rate a core was reached once, by one operation a second, in a run whose generator was over its limit of 70%, so we count it as missed.

Part of the fall in CPU comes from the higher rate itself, since a busier loop sleeps less and batches more. The baseline spent 78 to 80 µs in its trials at 140,000 ops/s, and the new build 37 to 38 in those at 308,000.

## The Slice, with a node frozen

A 32-core VM, with no window disturbed. Here steal is the range over a run's windows.

| Commit | Read p99 by window | Worst p999 | Worst write p99 | Server + client µs | Generator | Failed | Steal |
|---|---|---|---|---|---|---|---|
| 0dce02a | 36, 54, 42, 54, 70, 58, 29 | 156 | 122 | 94 + 96 | 78% | none | 0.08 to 0.30 |
| a782a6e | 4.9, 14.6, 9.5, 13.6, 16.4, 15.0, 11.2 | 26 | 24 | 85 + 90 | 73% | none | 0.11 to 0.64 |
| 0dce02a | 30, 84, 32, 42, 32, 34, 29 | 221 | 163 | 93 + 97 | 79% | none | 0.01 to 0.03 |
| a782a6e | 3.0, 3.6, 2.4, 3.3, 5.4, 10.3, 5.3 | 18 | 22 | 81 + 86 | 72% | none | 0.02 to 0.08 |
| 0dce02a | 33, 31, 30, 40, 32, 37, 23 | 70 | failed | 93 + 97 | 80% | 23 reads, 2,160 writes | 0.01 |
| a782a6e | 3.9, 5.8, 4.0, 4.6, 4.5, 5.8, 3.7 | 12 | 12 | 83 + 87 | 70% | none | 0.01 to 0.05 |

The objective is missed, also on a quiet host, and every run broke the generator's limit. A Slice has 100 µs of server CPU for an operation, so the nodes have little room for a frozen peer's share.

An earlier set ran on another such VM, whose baseline was cheaper too. Its clients spent less than those above, but the two builds did not take turns. 7c7b48c had datagrams, and still [relayed reads](fewer-messages.md).

| Commit | Windows met, by run | Worst p99, by run | Server + client µs | Failed | Steal |
|---|---|---|---|---|---|
| 0dce02a | 0, 0 and 0 of 7 | 453 (26.5 undisturbed), 28.3, 35.3 | 89 + 89 | 16 reads and 82 writes, in one run | Up to 8 cores in the first run |
| 7c7b48c | 0, 2 and 5 of 7 | 26.2, 6.7, 5.6 | 86 to 87 + 70 to 73 | none | 4 to 5 cores in the first run |

## One real client

The aim was half the baseline's CPU at 500 and 5,000 ops/s. Net µs an operation in each of three runs, on one 8-core VM without TLS (steal 0.17 to 0.28) and another with it (0.07 to 0.42). No call failed.

| Calls | ops/s | 0dce02a | fcdbe5f | 0dce02a, TLS | fcdbe5f, TLS |
|---|---|---|---|---|---|
| Asynchronous | 5,000 | 93, 85, 93 | 88, 81, 97 | 112, 109, 109 | 106, 104, 111 |
| | 500 | 161, 247, 256 | 148, 203, 194 | 347, 297, 353 | 385, 262, 283 |
| Platform threads | 5,000 | 124, 138, 120 | 138, 153, 142 | 158, 149, 155 | 141, 154, 161 |
| | 500 | 316, 232, 232 | 292, 196, 233 | 424, 436, 426 | 499, 411, 374 |
| Virtual threads | 5,000 | 102, 136, 122 | 74, 133, 134 | 124, 113, 136 | 121, 145, 149 |
| | 500 | 482, 288, 283 | 284, 400, 333 | 519, 521, 405 | 461, 445, 340 |

It is missed everywhere. At 500 ops/s an asynchronous call now takes 2.6 context switches instead of 3.7, and about a fifth less CPU, though the ranges overlap. Blocking calls from platform threads at 5,000 ops/s cost 11 to 19% more
in each pair without TLS. These runs were not profiled. An operation still takes about five packets, and [a packet's price](crowd-transport.md) did not fall.

## The dense client

It may lose at most 5%. One 8-core VM, three one-core nodes, 70,000 ops/s. The figures in brackets are the compiler's part of the server's.

| Warm-up | Commit | Server + client µs, by run | Read p99 | Steal |
|---|---|---|---|---|
| 30 s | 0dce02a | 32.1 (2.3) + 18.2; 40.3 (3.9) + 20.4; 40.2 (3.6) + 21.1 | 3.3, 14, 15 | 0.01, 0.80, 0.61 |
| | fcdbe5f | 34.1 (4.6) + 21.0; 37.4 (5.1) + 21.0; 37.1 (5.9) + 20.5 | 11, 20, 24 | 0.80, 0.97, 0.87 |
| 60 s | 0dce02a | 38.8 (4.1) + 19.8; 33.0 (1.3) + 19.0; 29.8 (1.3) + 17.2 | 8.8, 4.0, 2.4 | 0.52, 0.02, 0.01 |
| | a782a6e | 29.6 (1.2) + 20.5; 27.2 (1.5) + 19.5; 26.0 (1.5) + 19.8 | 8.2, 3.8, 2.9 | 0.57, 0.01, 0.01 |

The host grew busy after the first run, so the first pair's sum (+10%) compares a quiet host with a busy one. The other two have −4% and −6%.
The second set, with time for the compiler to finish, has −15%, −10% and −3%. The gain is the servers': the client's own part rose by 4%, 3% and 15%.

## A quarter of a Slice

An 8-core VM can't drive half a Slice with a crowd, so `storm` and `rolling` ran on three one-core nodes with a million keys. At 30,000 ops/s that is the Slice's load a core. It saturated the nodes in both builds,
and the generator passed its limit, so those runs show overload rather than the scenarios. We then halved the load. One run each, with steal under 0.07 at the full load and 0.16 to 0.29 at half.

| Scenario | ops/s | Commit | Windows met | p99, least to worst | Failed | Notes |
|---|---|---|---|---|---|---|
| `storm` | 30,000 | 0dce02a | 0 of 20 | 46 to 537 | 4,851 writes | Votes in 52 s, whole in 103; 89 + 103 µs |
| | | fcdbe5f | 0 of 20 | 24 to 301 | 2 writes | Votes in 52 s, whole in 103; 88 + 97 µs |
| | 15,000 | 0dce02a | 1 of 15 | 4.5 to 68 | none | Votes in 38 s, whole in 59; moved 59 MiB for 57 missed; 153 + 150 µs |
| | | a782a6e | 1 of 17 | 5.0 to 29 | none | Votes in 31 s, whole in 72; moved **93 MiB for 58**; 145 + 134 µs |
| `rolling` | 30,000 | 0dce02a | none | 47 to 518 | 316,453 operations | Cut off by our time limit during the third restart |
| | | fcdbe5f | none | 36 to failed | 25,654 operations, nearly all in the window after the second node stopped | Cut off by our time limit before the third restart, and so before its read-back |
| | 15,000 | 0dce02a | 0 of 16 | 7.7 to 163 | none | 186 + 152 µs |
| | | a782a6e | 0 of 32 | 12 to 54 | none | 182 + 154 µs |

Halving the load freed far less than half of the CPU, since an operation cost much more. Two results are worse than the baseline's: `storm` moved 1.6 times what the node had missed,
against a limit of 1.3, and `rolling` took twice as long. The second was [the cache's refill](cold-cache.md#saving-the-cache-at-a-stop).

### The bytes that `storm` moved

Two more runs moved 0.97 times, one of them at a782a6e. I suspected lost datagrams, and starved the returning node's core: 45 MiB for 27, with a vote after 32 s, just as above. But its socket had dropped nothing, and it got every live write.
Its counters from before the kill had the cause. The filling runs at the pace of the two quicker replicas, and this one had dropped 121,922 writes. Being whole, it fetched them at the routine floor, about 500 a second, and was killed with
some 17,000 to go. Which node falls behind is chance. The original run's counters were not kept, so that it had the same cause is an inference.

That is a fault of the product too: after a burst, writes stayed on two disks for minutes. A whole replica that keeps fetching for 2 s now gets a catch-up's floor, unless the node is busy (c783f1c). In a later run one that had dropped 553,139 fetched
2,300 to 4,400 a second. It still had not finished when `peak` killed it, and moved 64 MiB for 24. So a scenario now starts only once the filling is repaired (0101389).

## The last runs on a quiet machine

A 32-core VM, three runs of each build in turn, with no wrong answer and no disturbed window in a hold. [Performance](../docs/performance.md) has the commands.
The new build's benchmark has [cheaper clients, and on the Slice no bridge](crowd-slice.md#the-rig), so part of each gain is the rig's.

**Capacity,** in holds of 30 s, with no failed request in any. The new build began at 280,000 and the old at 110,000, so a first rate that held is a lower bound.

| Commit | Held, ops/s | Tail | Write p99 | Server + client µs | Generator | Missed first |
|---|---|---|---|---|---|---|
| 0dce02a | 83,259 | 2.53 / 4.29 | 6.05 | 109.3 + 116.4 | 51% | 110,000: 11.9 / 20.0; 96,000: 12.0 / 20.7 |
| 11936da | 280,000 | 2.80 / 6.56 | 7.62 | 37.3 + 41.1 | 61% | |
| 0dce02a | 110,000 | 4.58 / 11.2 | 11.9 | 90.7 + 100.1 | 58% | |
| 11936da | 280,000 | 4.35 / 10.4 | 9.92 | 38.1 + 42.2 | 62% | |
| 0dce02a | 83,259 | 3.47 / 7.33 | 8.32 | 108.4 + 116.0 | 51% | 110,000: 7.5 / 13.8; 96,000: 5.6 / 10.4 |
| 11936da | 280,000 | 4.90 / 9.47 | 10.9 | 38.5 + 43.0 | 63% | |

That is 23,300 ops/s a server core. In the first run the VM waited 210 core-seconds for its host, and in the others under 20.

**`pause`,** with `--time-scale 0.3`. No request of the new build failed.

| Commit | Windows met, of 4 | Tail | Server + client µs | Generator |
|---|---|---|---|---|
| 0dce02a | 0, 0, 0 | 27.8 / 51.2, 29.7 / 76.3, 22.0 / 40.7 | 93.2 + 92.9, 92.9 + 94.6, 91.4 + 90.9 | 74, 76, 73% |
| b32af83 | 4, 4, 4 | 4.05 / 8.13, 3.02 / 6.85, 2.67 / 5.54 | 80.4 + 85.3, 76.9 + 83.1, 74.4 + 82.0 | 68, 66, 66% |

**`conditional`, and then `lost` on the same nodes,** at 11936da, with 1.5 million keys and `--time-scale 0.5`. The baseline ran neither. Both **missed** in every run.

| `conditional` | First run | Second | Third |
|---|---|---|---|
| Increments in calm, p50 / p99 / p999 | 7.6 / 28 / 67 | 8.3 / 21 / 33 | 7.8 / 26 / 47 |
| While a node is dead | 8.8 / 49 / 88 | 11.3 / 46 / 80 | 10.5 / 62 / 191 |
| While it returns | 9.4 / 56 / 86 | 11.2 / 67 / 165 | 9.7 / 48 / 74 |
| Whole, s after that phase | 21 | 21 | 23 |
| One key: a second, and p99 | 11,041, 41 | 8,707, 44 | 3,555, 90 |
| The usual load: windows met, and tail | 0 of 6, 481 / 664 | 0 of 6, 247 / 381 | 1 of 7, 151 / 258 |
| Its failed reads and writes | 9 and 2,026 | 0 and 925 | none |
| Server + client µs | 93.7 + 86.2 | 94.5 + 86.3 | 92.7 + 83.5 |
| The generator's busiest window | 79% | 77% | 76% |

No increment failed in those windows. The nodes have 100 µs for an operation, so they were nearly full, and the generator was over its limit.

| `lost` | First run | Second | Third |
|---|---|---|---|
| Windows met, of 6, and tail | 5, 85.5 / 170 | 4, 51.2 / 134 | 4, 80.9 / 165 |
| Worst write p99 | 129 | 94 | 137 |
| Three copies in, s | 37 | 39 | 37 |
| Server + client µs | 69.6 + 64.2 | 71.7 + 65.3 | 71.8 + 67.6 |

No request failed. Only the runs' summaries were kept, so which windows missed is not known. On a small rig it was [those of the removal](replacing-a-node.md#every-run-with-uniform-keys).

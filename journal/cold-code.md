# Cold code, starved compilers and the heap

[A rehearsal](rehearsal.md) has replaced the rule under "Readiness".

The collector, the priorities and the limit on a loop that copies [have since changed](hot-loops.md).

This follows [the JVM](jvm.md) and [the tail while a replica is away](replica-away.md), and replaces their heap sizes and compiler priorities.

## The problem

Traces of `lost` and `rolling` in 0.3.0 showed three ways in which the JVM set the tail:

- A loop spun for 20 to 350 ms in `handle_wrong_method`, nearly always just after C2, at nice 19, had been on its core.
- A restarted node's cores were full for 30 s, but it was called healthy after about 20, and the next node stopped.
- Under a pipelined load, young collections ran for 50 to 170 ms in every 600. A heap of 3 GiB took p99 from 23 ms to 3.7.

All runs here were on a VM whose other cores were building, once each. So variants ran side by side, one on each of five one-core nodes under one load.

## The rig was at fault too

Unpinned, the generator's threads waited for each other, which was a third of the slow reads' time. They are now pinned, and 0.3.0 is timed on the same rig.
Our first pinning left a small rig's compilers at full priority beside its timekeeping threads, and `node remove` took 11 s to get through on that core. They now run at nice 10.

## How nice a compiler should be

We infer that the spin is a priority inversion. The compiler loses the core between retiring a method's old code and installing the new, and the caller retries without blocking.
It lasts until the compiler's next turn: its last run, at most a beat of the metronome, times the ratio of the two weights.

A C probe put a thread that is always busy beside a loop that is 67% busy with Poisson requests, for 2 s. The loop's p99, in ms:

| The other thread | Without the metronome | With it | And slices of 100 µs | A spin would last (computed) |
|---|---|---|---|---|
| None | 1.6 | 1.9 | | |
| Nice 19 | 2.6 | 2.1 | 2.2 | 68 |
| Nice 10 | 5.1 | 3.1 | 2.7 | 9 |
| Nice 5 | 7.4 | 8.3 | 7.8 | 3 |

We had hoped that short slices for the compilers would end their turns sooner. They did not, and nor did `SCHED_BATCH`. We took nice 13, the lowest priority whose spin, 18 ms, fits the objective for p999.

## The collector

50,000 ops/s, 30 s of warm code. *Late* is the share of a loop's ticks that ran over 1, 2 and 4 ms late.

| Node | Late, % | Loop's CPU | Collector's CPU | Safepoints |
|---|---|---|---|---|
| ZGC at nice 5, 480 MiB | 0.55, 0.15, 0.03 | 46.4% | 0.7% | 9 |
| Nice 10, three workers | 0.89, 0.31, 0.12 | 47.5% | 0.7% | 9 |
| Nice 10, compact headers, huge pages, tenuring at once | 1.10, 0.37, 0.18 | 47.7% | 0.7% | 9 |
| Nice 10, 1,440 MiB | 0.55, 0.09, 0.03 | 46.7% | 0.5% | 3 |
| Generational Shenandoah, compact headers, huge pages | 3.44, 0.93, 0.34 | 54.9% | 3.0% | 8 |

All but the first also had their compilers at nice 10. Shenandoah's C2 was still taking 29% of the core after 90 s. At this load only the heap's size helped, and little.

So the heap now grows with the cache, up to three times its old size, where memory is left over. It can't simply be larger: `big` has no room under its budget, and the Slice's nodes keep 480 MiB or so.

## Less to compile

CPU seconds of each compiler in a node's first 100 s or so, and its loop's CPU once warm. Cells are for four clients at 50,000 ops/s, and for one at 100,000.

| Flags | C2 | C1 | Loop, % |
|---|---|---|---|
| As they were | 15.8, 15.5 | 4.2, 4.4 | 49.3, 50.0 |
| `FreqInlineSize=100 InlineSmallCode=500 MaxInlineLevel=9` | 9.8, 9.7 | 4.2, 4.6 | 50.1, 51.5 |
| That, without loop optimisations | 9.3 | 4.5 | 49.2 |
| `FreqInlineSize=150 MaxInlineLevel=6` (one client) | 12.7 | 4.5 | 52.6 |
| C2's thresholds eight times as high | 10.6 | 4.1 | 51.5 |
| C1 alone | | 3.6 | 60.8 |
| An ahead-of-time cache with profiles, trained on a loaded node (one client) | 13.7 | 4.0 | 51.5 |

Less inlining saves 38% of C2's work for 2 to 3% of a loop's time, for ever. In one run of `rolling` the restarts of nodes with and without it had the same tails, so the flags stay as they were.

Java 25's cache holds no compiled code, so it saved an eighth of C2's work. That does not pay for 53 MB that are tied to one JDK, and a training cluster at each build.

## Failure paths

A kill loaded 160 classes a second for 3 s on the node that became the map's leader, but by their names nearly all on the control thread. The shards linked a few dozen lambdas, in bursts of under 10 ms, and some 15 compiled methods were discarded.
A removal discarded 45. C2 then took a tenth of a core throughout the rebuild.

From those counts we judged classes not worth loading early, which was wrong: what matters is *which* methods go. At a peer's first stop they were `Votes.lookUp`, `Desk.partitionOf` and both halves of `QuorumCodec`,
mostly because a branch named a class that was not yet initialised. No flag keeps such a branch. So nodes, gateways and clients now initialise their own classes at the start (`Preload`), which takes about a second on a busy machine.
In one run of `storm` and `lost` after that, none of those four was discarded on the node that we looked at. What remains is catch-up's code, and the method handles of switches on types. The gain in p99 was not measured by itself.

We did not build a rehearsal of failures: [the last rehearsal](jvm.md#no-rehearsal) only kept a node away for longer.
Nor did we try a core for the JVM's threads. On the Slice that is half a node, whose one loop could not carry the load.

## Readiness

A busy node is now *cold* until C2 has had work in fewer than half of the last two seconds' samples, for 30 s at most. Meanwhile it is not ready, and asks for a quarter of its reads.
An idle node is warm at once, since waiting would warm nothing.

Under load a restart now takes about 40 s a node, and mostly runs to that limit.

## What remains

The objective is still missed. These are single runs on four nodes, where losing one adds a third to the others' load.

| Scenario | Read p99, ms | What the nodes' counters show |
|---|---|---|
| `rolling`, while the node is away | 3 to 23 by the second | Survivors' loops are over 2 ms late on up to 8% of ticks, with nobody to hedge to. This was before `Preload` |
| `rolling`, for 8 s after its fence | 5 to 20 | The seal has ended, but the cold node hardly votes. Write-backs rise from about 20 a second to 600 to 2,500 at the busiest survivor, and each waits for a sync |
| `storm`, worst window | 12.6 | Write-backs until the seal. The host also withheld 0.4 cores |
| `lost`, the rebuild's windows | 7 to 12 | The cores are nearly full |
| `gray`, 5% loss | 5.8 | Not traced. We infer that clients go on asking the lossy node, and wait for a hedge |

A one-core survivor that led the map, profiled for 10 s of a rebuild at 9,300 ops/s a core. The core was 95% full, profiler included:

| Part | Share |
|---|---|
| The loop: sending datagrams, of which the receiver's side is 7 points | 19% |
| The loop: background slices; submitting disk reads | 3%; 3% |
| The loop: the rest | 38% |
| Compilers | 13% |
| The log's writer | 8% |
| The control thread (3% on a node that did not lead) | 8% |
| Collector; metronome | 3%; 2% |

So compiling the rebuild's code costs more than its paced slices do. The next things to try are a rehearsal of a move while the node is calm, and letting a sealed pair's replies stand until the third votes.

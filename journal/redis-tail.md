# The Redis ports' slow reads

This follows [the cost of coordinating](coordination-cost.md), and takes up its two open leads.

**Problem.** On one-core nodes, 256 Redis cluster clients missed the read objective even at 5,500 ops/s a core, with stalls of 35 to 60 ms. The aims were 15,000 a core, 45,000 pipelined, 35 µs in a Java crowd's clients, and a write p99 of 4 ms.

**Result. All four are still missed, and the product did not change.** The longest stalls came from the test machine. On a quiet one, the crowd's read p99 is near 6 ms at 8,300 a core, and so is the pipelines' at 27,500. [Performance](../docs/performance.md) has the rates that held.

## The stalls

One run of `bench capacity --via cluster` at 5,500 a core, on three one-core nodes of a busy virtual machine. After 80 s of load, `perf` sampled all eight cores each millisecond for 25 s, and the generator logged its slow reads on the same clock.
These are the 14 episodes with the slowest reads.

| What the cores did meanwhile | Episodes | Slowest read, ms |
|---|---|---|
| A node's core gave no samples for 15 to 45 ms, not even idle ones. We infer that the host withheld it | 3 | 61, 33, 21 |
| The kernel's memory monitor, `kdamond`, had one of the generator's cores for 14 to 20 ms | 5 | 21 to 28 |
| A node's collector paused it for 13 ms | 1 | 24 |
| No one cause. The busiest node's core was full, and compilers had up to half of it | 5 | 20 to 28 |

The window of the 61 ms read reported almost no stolen time. A Java client hedges round one stopped core, and a Redis client can't, so this rig's p999 says more about the host than about the port.

A tenth of that run's reads took over 5 ms, and **the trace does not explain those**. They were as common with the compilers at rest as at work. The trace was costly itself, and other programs ran at idle priority on the generator's cores.

**Wrong guesses.** We expected a loop that spins for a starved compiler, or a safepoint that waits for a low-priority thread. The first showed once, for about 3 ms, and the second never. Trimming the native heap took 7 ms of a core in one episode.

## The topology: the rig was at fault

The clients do reload in step, most of them within 0.7 s. But a node builds its reply once, and on three nodes that has at most six ranges. All of the topology's code was 0.3% of a short profile. Larger clusters' replies were not measured.

The generator, though, spent about 2 ms on each reload, which built a table of 16,384 slots. That was a tenth of a core, and on a small rig the thread that keeps time shares that core. Real clients share none.
In tenths of a second with over 15 reloads, 18% of the reads took over 5 ms, against 8% in those with none. A client now keeps its table while the slots stay the same (7f2b3cb7). The gain was not measured.

## What was tried

Three four-core nodes on a quiet 32-core machine, with 400,000 keys. The nodes' compilers were moved to other cores and are left out, and the clients' reloads were spread out. No request failed.
Designs took turns every 2 s, four times each, in one run for each load. Cells are server µs an operation, and the median of four seconds' read p99 in ms. So none is a capacity, and a fifth is within the noise.

| Design | Crowd, 8,300 a core | Crowd, 11,700 | Pipelined, 27,500 |
|---|---|---|---|
| As released | 109, 5.8 | 82, 11.9 | 30.7, 5.6 |
| A: the commit thread has slices of 100 µs, so it preempts the loop | 110, 5.8 | 83, 10.5 | 30.4, 5.9 |
| B: A, and disk threads may use all of the node's cores | 109, 5.6 | 83, 11.3 | 30.7, 5.8 |
| C: B, tasks run for 2 ms in a turn, not 0.2, and frames to peers skip Netty's queue | 109, **4.4** | 82, 10.4 | 30.7, 5.8 |
| C, with commits 1 ms apart | 111, 5.1 | 82, 8.9 | 33.1, 8.0 |
| C, with commits up to 2 ms apart | 110, 4.8 | 82, 9.2 | 32.7, 5.7 |
| C, with turns at least 150 µs apart | 100, 5.2 | 78, 9.9 | 28.9, 6.0 |
| C, with turns at least 300 µs apart | 93, 5.4 | 75, 10.2 | 28.0, 8.1 |

A nearly halved the commit thread's wait for its core, from 11 µs an operation to 6. Yet writes stayed at a p50 of 4 ms and a p99 of 8.4.

C is the only one with a likely gain, and only at the first load. We did not keep it. Longer turns would apply to every shard, where they could hold up the Java clients' reads during a rebuild, and that was not measured.

Two more ran only on the busy machine, whose noise hid any effect: replies to clients after the flush to peers, and answers to peers before all other work.
The switches in Java are in commit 6a403702. A and B were set from outside the process.

## Where the microseconds go

Shares of a profile, scaled to the CPU without it, in µs an operation. All are from one-core nodes on busy machines. The first column is new, and the others are regrouped from [two](coordination-cost.md#the-account) [earlier](redis-cost.md#the-account) pages.

| | A node, Redis crowd, 9,000 a core | A node, pipelined, 20,000 | A gateway's core, 55,000 | A Java crowd's clients |
|---|---|---|---|---|
| The kernel sends to Redis clients, and on loopback delivers too | 16.9 | 2.4 | 2.7 | |
| It sends to replicas | 7.7 | 3.9 | 3.5 | 18.6 |
| It receives, sleeps and wakes | 13.2 | 3.5 | 2.0 | 5.3 |
| Commit and background threads | 8.8 | 3.8 | | |
| Engine and replica | 13.7 | 10.6 | | |
| Coordinator | 5.5 | 4.3 | 3.1 | 9.1 |
| Redis code | 7.7 | 2.4 | 2.5 | |
| Codecs, transport and Netty | 9.6 | 4.6 | 2.1 | 9.4 |
| The generator | | | | 9.2 |
| Collector and the rest | 5.0 | 5.1 | 0.2 | 2.8 |
| **All of these** | **88** | **41** | **16** | **54** |
| The aim allows, with no idle time | 67 | 22 | | 35 |

Over half of the crowd's cost is the kernel and the disk's threads, and no method of ours has 1% to itself. An operation makes about 4.4 KB of garbage. Over a third is the arrays of values and keys, and nothing else has 4%.

On four-core nodes a command also hops to its key's loop and back. Their cores are 91% busy at 8,300 a core and 96% at 11,700, since a loop that has time spends it on shorter turns. Spacing the turns frees up to 15% of the CPU, and gives that back as waiting.
Collections there pause a node for 6 ms every 4 s under the crowd, and for 4 to 5 ms every 1.4 s under pipelines.

**A write,** timed inside one-core nodes at 9,000 a core on the busy machine. These are means, in ms.

| Step | |
|---|---|
| Reserving its version | 1.0 |
| The batch and its mark, each written and synced | 0.9 |
| Passing that commit to its thread and back | 0.2 |
| The rest of the store: a round trip, the wait for a commit to start, and the slower of two replicas | 1.8 |
| Waiting for the connection's turns | 0.6 |
| **All** | **4.5** |

A tenth of the reads there took over 4 ms inside the node. A third of those had their answer in time, and then waited for an earlier reply or for their connection's turn. One in a hundred needed a write-back.

## What is left

1. Design C's two parts, each by itself, and through `lost` with the Java crowd.
2. Fewer loops on a read's way. It passes through five turns of three loops. Reading where it arrives needs an index and a cache that other threads may read.
3. Datagrams between a node's coordinator and its peers, in place of TCP. Sends to replicas are a tenth of the cost, which bounds most of the gain.
4. A write p99 of 4 ms needs shorter turns first, since the disk is only a fifth of a write's time.

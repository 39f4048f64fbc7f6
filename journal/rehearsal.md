# Rehearsing before a server is ready

**Verdict: kept.** A node or gateway loads a scratch cluster inside its own process before it opens its ports. Afterwards 5% of a loop's time runs in code that was not compiled by then, against 80% before, and a peer's first kill discards no compiled method.
It costs a start 15 to 30 s. The JDK's ahead-of-time cache did not shorten that, and was dropped. This replaces "No rehearsal" in [the JVM](jvm.md#no-rehearsal) and "Readiness" in [cold code](cold-code.md#readiness).

## The problem

A busy loop leaves the compilers no time. A Redis crowd at 88,000 ops/s had a read p99 of 45 ms after 8 s of load, and `lost` through a gateway had 51, 19, 18 and 10 by window.

## How it was measured

Tails on a shared machine say little, so we measured the cause. A node of two shards ran on two cores, beside two peers and 32 Redis clients.
`jcmd Compiler.codelist` listed its code when its ports opened, and again after `perf` had sampled its loops for 5 s. Each sample is then in code that was optimised in time, or not.
A sixth to a fifth is always in stubs, the interpreter, the JVM and native code. Compilations and discards come from `-Xlog:jit+compilation=debug,deoptimization=debug,dependencies=debug`.

Each row is one run, on a machine whose other cores were busy.

| Start | Requests rehearsed | Loops' time in code not optimised in time: calm, after a kill | Optimised methods discarded at the start; at the kill | Optimiser's CPU after the start, s |
|---|---|---|---|---|
| Cold | | 80%, not sampled | 12; 2 | 7.7, and not done |
| Stopped after 15 s | 5,000 | 39%, 41% | 4; 1 | 7.8 |
| The first draft, 25 s | 37,000 | 17%, 19% | 9; 0 | 2.1 |
| With a move, monitoring, more commands and preloaded JDK classes | 60,000 | 8%, 10% | 1; 0 | 4.0 |
| **And a fair share for each caller** | 60,000 | **5%, 8%** | 1; 0 | 1.3 |
| A gateway, before that last change | 60,000 | 5%, 5% | 3; 0 | |

## Tails

One pair of runs each on a quiet machine. The first two loads ran before the fair shares, with 80,000 requests. The load generator is cold too at first.

| | Without | With |
|---|---|---|
| Redis crowd at 96,000 ops/s: read p50, p99, p999 in ms | 4.2, 15.4, 32 | 1.9, 8.3, 25 |
| `zone`: read p99 by window | 7.1, 6.4, 50, 8.4, 3.1, 3.2, 2.8 | 6.1, 8.3, 5.7, 6.0, 6.3, 2.6 |
| `zone`: whole again after | 37 s | 25 s, the rehearsal included |
| `lost` through a gateway: read p99 by window | 105, 51, 30, 18 | 7.5, 8.8, 15.4, 6.7 |
| `conditional`: failed requests | 667,000 | 730,000 |
| A rehearsal on four cores; on two; a gateway's on eight | | 14 s; 29 s; 6 s |

So warm code halves the Redis crowd's tail, takes most of a new gateway's, and shortens a return. By itself it meets the objective in none of them.
We had blamed cold code for `conditional` too, wrongly: it collapses either way, for a reason that was not traced.

```sh
bin/steadytail bench capacity --form short --cores 0-30 --no-search --keys 100000 --warm-up 10 --hold 30 --trials 1 --rate 96000 --via cluster --clients 256
bin/steadytail bench zone --form short --cores 0-30 --time-scale 0.35 --keys 300000 --warm-up 12
bin/steadytail bench lost --form short --cores 0-30 --time-scale 0.5 --keys 300000 --warm-up 10 --via gateway --gateway-cores 8 --generator-cores 11
bin/steadytail bench conditional --form short --cores 0-30 --time-scale 0.35 --keys 300000 --warm-up 12
```

## The design

- `LiveNode` and `Gateway` wire both the real server and the scratch ones, so call sites see the same classes. Sockets, files and TLS are real.
- Under load a node crashes, is sealed out and catches up, and another joins. That comes first, so those paths are linked before the hot code is compiled.
- **A class that loads late discards code.** The draft lost 28 methods of the log and the cache to the first mapped file, 14 to the HTTP port and 14 to the first `/stats`. A rehearsal now opens and asks an HTTP port, and `Preload` has the JDK's classes.
- **Pipelined reads crowded out writes,** so `SET` stayed cold. No caller may now get more than 1.7 times the mean.
- It ends after a fixed number of requests. Waiting for quiet compilers took 300,000 requests, since each rare path takes its turn.
- The optimiser gets a thread for each of up to four cores, and skips class loading and the rehearsal's own code, which were about a tenth of its output. A gateway's skips the replicas too. These were not timed apart.
- **A member rehearses only while `node drain` would let it stop.** Otherwise a restart after a power cut, or beside a second failure, would add 16 s to an outage.
- Its limit leaves time for its keys to load, so that it can still vote within 30 s.

## What it costs

| | |
|---|---|
| CPU | 55 to 85 s: a third for the optimiser, and half for the load, which is slow while it is cold. Its profile is flat |
| Time on the busy machine | 20 s on four cores, and 43 on two. A gateway took 17 on four |
| Busy nodes on the same four cores | Their read p99 went from 10 ms to 23 to 31 while it lasted, and nothing failed. A cold start gave 24, for 10 s. The rehearsal got through only 5,800 requests |
| Memory | 20 to 30 MiB more than a node that real load has warmed |
| Speed once warm | Beside two such nodes in one cluster, its loops' user time was 2 to 6% more for Redis clients, and 3 to 5% less for Java clients |

## What lost

| Idea | Result |
|---|---|
| The ahead-of-time cache alone, with `AOTCompileEagerly` | 2,400 methods were optimised in 10 s without any load. But real load then needed 1,480 more, and 51 were discarded, mostly for call sites that were not linked |
| The cache with a rehearsal | In 20 s on two cores: 15,600 requests, or 11,000 if eager, against 9,000 to 14,000 without. Java 25's cache holds no compiled code, and the optimiser is the limit. It needs a minute of training for each installation, and 90 MB. The commit "Train an ahead-of-time cache" has it |
| Thresholds at a fifth, without feedback from the queue | 2,700 requests in 18 s. The optimiser spent 19 s on code that only starts a process |
| The scratch threads at niceness 19, not 10 | The same |
| Unthrottled background work, to hasten the move | The same. A leader spaces moves out while nodes are strained, so we wait only for the first |

## What is left

- Two cores do not finish, above all in a member's 16 s. Less inlining would [save 38% of the optimiser's work](cold-code.md#less-to-compile), for 2 to 3% of a loop's time.
- Scripts are not rehearsed. The scratch nodes would need a Lua process of their own.
- The fault tests run without it. Their one run with it answered rightly, but ended in an outage that they don't know how to mend: a copied folder, and a kill of all nodes before it had heard from its peers. That happens without a rehearsal too.
- After a restart of the whole cluster, every node is cold.

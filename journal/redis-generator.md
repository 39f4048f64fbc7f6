# The Redis crowd's generator, and a shard's turn

**Verdict. The Redis crowd's collapse from about 100,000 ops/s on was the benchmark's generator.** Its cure corrects a measurement, and is no gain of the store. [The capacity](#capacity) stayed at 7,200 ops/s a core at best.
Earlier figures for any Redis crowd, Valkey's and a gateway's too, don't compare with later ones. The aims of 15,000 ops/s a core, and 25,000 for five minutes of a Java crowd, are both missed.

| Change | Its own effect, at 120,000 ops/s |
|---|---|
| The generator's Redis threads turn on ticks | Read p50 / p99 from 2.8 / 9.6 ms to 1.4 / 5.1. The generator's own delay (p99) from 4.5 ms to 0.3 |
| A shard passes a command on before it sends a turn's replies. **Not merged** (d0b840498): it held no higher rate | A read's mean time inside the node from 0.94 ms to 0.67, and a write's from 3.4 to 3.0. Read p99 from 5.1 to 4.6 |

The rig is `bench capacity` with three nodes of four cores, 256 clients, 14 cores for the generator and 200,000 Zipf keys, on a 32-core VM with one disk. No answer was wrong.
Commit 9dc2345c0 has each variant as a switch, with `lab/watch.py`. Variants took turns every 2 s in one run, five times each. A latency is that of the median second, so **none is a capacity,** and a tenth of a p99 is within the noise.

## Why the benchmark broke down

`bench capacity --via cluster` collapsed some way into a load, at rates that a trial rig served. We suspected the log's turnover, cleaning, compilers and collections, and recorded them each second.
None stood out. Background threads took 1.5% of a core each, and a node paused for 10 to 14 ms every 9 s.

Probes in the nodes then showed that a read took 2 ms there, while the generator reported a median of 6 to 60.
Its two threads of arrivals woke a sleeping client thread for nearly every command. Two thirds of the way through the warm-up, the rig pins both to one core, and we infer that they filled it.
Latency runs from the due time, so their backlog counted against the store. The check that the generator is under 70% busy takes the mean of its cores, and passed.

The Java crowd's threads already turned every 250 µs, woken by nobody. The Redis crowd's now do too, and that wait counts. It also spares the nodes waking them, which they would not pay on a network: about 4 µs an operation.
Each run and each missed trial now prints the generator's delay.

This puts in doubt the verdicts of earlier trials on this rig, above all that shared votes gain nothing.

## The order of a turn

A read goes to its key's loop, to that shard's replica and back, and only then to a peer. Each step was a task, in line with those that send other clients' replies, at about 17 µs each.
After 0.2 ms of tasks the turn ended, and the next step waited for another.

In the draft, another loop's commands count as input, and the steps to the own replica as its answers. A shard runs both and flushes, then runs its tasks, and then does so again. A shard that is busy with Java clients keeps its one flush.

| Variant | Read p50 / p99, ms | Reads over 5 ms, % | Mean inside the node: read, write |
|---|---|---|---|
| As it was | 1.4 / 5.1 | 2.2 | 0.94, 3.42 |
| Other loops' commands first | 1.5 / 5.4 | 1.5 | 0.90, 3.46 |
| And the own replica's steps | 1.4 / 4.8 | 1.1 | 0.74, 3.19 |
| **And a flush before the tasks** (the draft) | 1.4 / 4.6 | 0.7 | 0.67, 3.02 |
| That, with 2 ms for tasks | 1.5 / 5.2 | 1.4 | 0.74, 3.23 |
| Only 2 ms for tasks | 1.4 / 5.9 | 2.1 | 0.85, 3.49 |
| Turns 250 µs apart | 2.2 / 6.3 | 4.2 | 1.49, 4.31 |

The trial also let a finished commit overtake tasks. That saved about 0.01 ms, and the engine has not been tested in that order, so it was left out.
We first merged a longer quantum (a1fcf15e3), on figures from the overloaded generator, and took it back.

## Capacity

`bench capacity --form short --no-search --cores 0-30 --generator-cores 14 --keys 200000 --warm-up 20 --hold 20 --trials 4 --rate 132000 --step 0.87 --via cluster --clients 256`, one run each, with the new generator. Cells are read p99 / p999 in ms, of the window that missed or else the worst.

| Build | 132,000 ops/s | 115,000 | 100,000 | 87,000 |
|---|---|---|---|---|
| The generator's cure alone (1b706530d) | 9.9 / 20 | 6.6 / 15 | 5.4 / 12 | **4.9 / 14, held** |
| With the longer quantum, on a noisier host | 7.5 / 15 | 7.4 / 15 | 16 / 40 | 5.3 / 15 |
| A later build without it (f0378d6ca). The host withheld 49 s | 15 / 25 | 9.0 / 15 | 7.3 / 14 | 5.3 / 8.8 |
| That, with the draft's order. It withheld 28 s | 11 / 46 | 8.5 / 16 | 5.3 / 11 | 5.1 / 9.2 |

The old generator had given a p99 of 194 ms at 120,000, and 30 at 102,000. The p999 is about one collector's pause.
The draft had the better p99 at each rate, but also the quieter host. Only one run of the four held any rate.

## Commits

**One sync can't keep what [the mark](bugs/garbled-tail-counts-as-damage.md) protects.** A power cut may garble all that is in flight, and must cost nothing. Rot may garble the same sectors once they are acknowledged, and must show.
With one sync, nothing else on the disk differs between the two. A second copy of the batch, in the same sync, would leave only rot in both copies unnoticed, but would save just one flush.

It would gain little anyway. A probe in C wrote 8 KiB beside a spinning thread, on a busy machine, twice:

| Calls | Median µs | µs taken from the core |
|---|---|---|
| Write, sync, mark, sync (today) | 350, 357 | 159, 141 |
| The same with `RWF_DSYNC` | 381, 378 | 189, 143 |
| Two writes, one sync | 255, 277 | 91, 114 |
| One write, one sync | 250, 196 | 126, 90 |

On the rig a commit takes 1 ms, since twelve logs share one virtual disk.

| Variant | Commit, ms | Write p50 | Read p50 / p99 |
|---|---|---|---|
| As it was | 1.10 | 4.0 | 1.4 / 5.1 |
| No mark (unsafe, as a bound) | 0.70 | 3.4 | 1.3 / 6.0 |
| A node's shards commit at different moments | 1.06 | 3.8 | 1.4 / 5.1 |
| The three nodes do | 1.05 | 4.0 | 1.6 / 6.0 |
| Every 3 ms | 1.29 | 4.4 | 1.2 / 5.2 |

So the commit stays as it is.

## The Java crowd's long holds

Two runs were recorded second by second, on different hosts.

| Keys | Ops/s a core | Read p99 | Busiest loop | Cores that the host withheld |
|---|---|---|---|---|
| 300,000 | 20,000 for 70 s | 2.5 to 4.4 in the median second of each window | 65 to 70% | None |
| 300,000 | 24,200 for 20 s | 3.6 | 80% | None |
| 2 million | 24,200 for 220 s | 8.7 to 16 in every window | 89 to 92% | 0.7 on average |

In the last run the hottest shard's core was full throughout, with its commit thread. Its worst seconds had no merge and no unusual cleaning. Most had over a core withheld, and a pause added only 0.5 ms to a second's p99.
So we found no rare event of the store's own, though that run was too far past its limit to show a small one. The generator's delay was not yet recorded.

## What is left

1. Time 0.5.0, Valkey and shared votes again with this generator.
2. The cores are full at 150,000 Redis ops/s, with 76 µs an operation. The aim needs about 45, to leave a loop idle time.
3. Take the hottest Java shard's commit thread off its core, and then its sends. Unpinned disk threads gave a p99 of 7.0 against 7.9 in one noisy run.
4. One log for a node's shards would make a quarter of the commits, each sooner. It needs a new format.
5. The draft has passed only some unit tests and that one run. It needs the whole suite, and timing with pipelines, TLS, `MGET`, large values, hashes and a light load of Java clients.

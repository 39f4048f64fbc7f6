# Where a write waits

**Verdict.** No one wait is large. Of a typical write's 3.9 ms, the commit's four calls take 1.1, waiting for a commit to begin 0.9, and passing through loops 1.8.
Commits are **only a part** of what limits the Redis crowd. With no disk at all, its read p99 at 9,200 ops/s a core fell from 7.3 ms to 5.3, which still misses. Its capacity was not raised.

| Change | Its own effect, on hashes at 13,300 ops/s a core: write p50 / p99, and read p99, in ms |
|---|---|
| A shard's commit thread may use any of the node's cores | From 8.2 / 19.8 and 3.7, to 8.2 / 18.5 and 3.5 |
| A chain's entries ask for the shorter interval between commits | By itself, 7.3 / 20.2 and 3.9. With the first, **7.3 / 16.9** and 3.6. It costs 2.4 µs an operation |

Each gain in a p99 is within the spread of [one run's seconds](#hashes), and only the two together are nearly outside it. No capacity was searched for. The dense client and the gateway were not measured.

## Method

Three nodes of four cores, 256 clients on 14 more, 200,000 Zipf keys and one disk, on a quiet 32-core VM. Each load ran once, and no answer was wrong.
Variants took turns every second, and a latency is that of the median second. In brackets are the quartiles of the seconds.
All processes logged each write's steps on one clock. A write is followed through the replica whose disk was second. Cells are means, of the middle fifth and of the writes near the p99.

The commit "Add switches and a trace for the path of a write" has the tools, in `lab/`. The next commit removes them.

## A plain write

The Java crowd ran at 15,500 ops/s a core. The Redis crowd's steps were lost from that run's output, so its column is from **a busy machine**: two nodes of two cores, the third dead, at 8,000 a core.
That host withheld 8% of the cores, so only typical writes are given. Its generator, in C, checked no answers.

| Step, ms | Java, typical | Java, slowest | Redis, typical |
|---|---|---|---|
| The port: until the command starts, and until its reply is written | | | 0.07 |
| To the key's loop and back | | | 0.18 |
| Reserving the version: one round trip | 0.77 | 1.27 | 0.50 |
| The value's way to the replica, with the wait for its turn | 0.40 | 0.52 | 0.27 |
| Waiting for the previous commit | 0.47 | 0.90 | 0.54 |
| Waiting for the next tick of commits | 0.47 | 1.74 | 0.45 |
| The commit thread wakes, and gets its core | 0.04 | 0.05 | 0.06 |
| Writing the batch | 0.23 | 0.27 | 0.20 |
| Its sync | 0.34 | 0.42 | 0.29 |
| Writing the mark | 0.20 | 0.22 | 0.17 |
| Its sync | 0.36 | 0.42 | 0.27 |
| Back to the loop, which may be waiting for a spaced turn | 0.30 | 0.30 | 0.08 |
| Applying the batch | 0.03 | 0.06 | 0.03 |
| The acknowledgement's way to the coordinator | 0.29 | 0.57 | 0.16 |
| **All** | **3.92** | **6.75** | **3.3** |

The generator saw 4.3 and 7.5 ms for the Java crowd, which includes its own turns. On the quiet machine at 8,300 a core, a Redis write took 4.0 ms inside the node, probably in a variant with later replies.

- **The limit of 0.35 ms was too low.** That probe had one log. Here twelve share a virtual disk, and each call also waits for a core as it ends.
- **The wait for a commit buys CPU.** One costs its thread 135 to 230 µs, with five sleeps. Committing every millisecond took a Java write to 3.95 / 6.0 ms, for 3 µs an operation, and reads did not gain.
- **We had suspected the commit thread's wait for its core.** Time slices of 100 µs saved a Java write at most 0.13 ms, and a Redis write nothing.

## The Redis crowd

At 9,200 ops/s a core, nine seconds each. The cores were 95% busy.

| Variant | Read p50 / p99, ms | Write p50 / p99 | µs an operation: commits + loops |
|---|---|---|---|
| As it is: commits mostly 2 ms apart | 1.98 / 7.3 (6.7 to 8.6) | 4.9 / 10.8 | 14.5 + 83.3 |
| 1 ms apart | 2.33 / 7.7 (7.0 to 9.0) | 4.9 / 11.6 | 17.3 + 82.3 |
| No wait between them | 2.38 / 8.4 (7.9 to 9.8) | 5.1 / 11.8 | 17.4 + 81.7 |
| 3 ms apart | 1.63 / 7.1 (6.9 to 7.6) | 5.2 / 10.5 | 8.7 + 86.8 |
| Short slices for the commit thread | 2.27 / 8.2 (7.2 to 9.2) | 5.1 / 11.7 | 14.8 + 83.6 |
| Replies to clients follow the flush to peers, for 0.1 ms a turn | 1.86 / 11.0 (6.0 to 11.8) | 4.8 / 13.1 | 14.3 + 83.7 |
| For 0.4 ms | 2.03 / 7.6 (6.8 to 7.9) | 4.9 / 10.9 | 14.4 + 83.7 |
| That, and 0.6 ms for tasks | 1.88 / 6.3 (6.0 to 7.9) | 4.6 / 10.2 | 14.9 + 83.3 |
| **No disk** (unsafe, as a bound) | 1.38 / 5.3 (5.0 to 5.3) | 2.8 / 6.8 | 0.9 + 91.6 |
| No disk, and no wait | 1.76 / 6.8 (6.1 to 8.1) | 2.4 / 8.1 | 3.4 + 91.2 |

More commits don't even shorten a write, since they lengthen the loops' turns by as much. So what stands in the way is the loops' 83 µs, where 15,000 a core allows about 50.
Their profile is flat: sends have a sixth, and no Java method has 2%.

The later replies showed no gain on the busy machine, and they were not run again on the quiet one. They stay out. The commit "Send replies to Redis clients after a turn's flush" has them, and the next removes them.

## Hashes

The Java crowd at 13,300 ops/s a core, where loops count as busy and committed every 4 ms. The trace adds about a seventh to the p99.

| Step, ms | Typical | Slowest |
|---|---|---|
| Behind the client's own earlier change of the key | 0.00 | 1.05 |
| To the home | 0.52 | 1.85 |
| Until the client has confirmed | 0.93 | 3.61 |
| Until it is in a draft | 0.14 | 3.48 |
| Drafted again | 0.01 | 1.01 |
| Until the second has accepted it | 1.20 | 4.74 |
| Until two disks have it | 4.48 | 7.42 |
| Held until its time has come | 0.04 | 0.01 |
| The reply | 0.42 | 0.97 |
| **All** | **7.7** | **24.1** |
| Share that found their key busy | 17% | 61% |

Every step of a slow change is slow, which points to the popular keys' loops.

| Variant, ten seconds each | Read p50 / p99 | Write p50 / p99 | µs: commits + loops |
|---|---|---|---|
| As it was | 1.28 / 3.7 (3.3 to 3.8) | 8.2 / 19.8 (15.8 to 21.4) | 4.7 + 52.7 |
| Commits 2 ms apart | 1.31 / 3.9 (3.5 to 4.4) | 7.3 / 20.2 (17.5 to 23.0) | 7.2 + 52.2 |
| 1 ms apart | 1.35 / 4.1 (4.0 to 5.0) | 7.3 / 20.2 (18.8 to 29.1) | 9.5 + 51.6 |
| Commit threads on any core | 1.25 / 3.5 (3.3 to 3.9) | 8.2 / 18.5 (17.7 to 20.6) | 4.3 + 52.6 |
| **That, and 2 ms apart** | 1.28 / 3.6 (3.2 to 3.8) | 7.3 / 16.9 (15.9 to 19.3) | 6.7 + 52.4 |
| A draft's time is put 1 ms further ahead | 1.27 / 3.6 (3.4 to 3.7) | 8.2 / 18.2 (17.3 to 18.9) | 4.7 + 51.8 |

Sooner commits alone take from the busiest core what they save. These were switches: the product has the same gap on a busy loop, but 1 ms on any other. [An earlier run](redis-generator.md#what-is-left) of plain writes also favoured unpinned disk threads, and [one of the Redis crowd](redis-tail.md#what-was-tried) showed nothing.

The last row is worth another run. A sixth of the slowest changes had seen their draft paused, and a lead as long as the store takes would cost nothing.

## Weighed on paper

| Option | Why not |
|---|---|
| The node's own replica reserves, and a peer reserves and stores in one step | It saves the first round trip. But if that peer falls silent and the third holds a higher version, the value is either stored or must be written again, and only the silent one knows. Writes of popular keys would end uncertain whenever a node dies |
| Two marks in turn, each synced with the next batch | One cut could no longer garble both. But at the same rate of syncs a write would wait as long |
| One sync for all of a node's logs | Only a sync of each file is promised to make it durable. One log for a node would do, with a new format |

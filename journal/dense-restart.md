# 25 million keys in a shard, through cleaning, a restart and a rebuild

**Three nodes of one shard held 25 million keys each with no wrong answer. The aim of a vote within 30 s of a start is missed: it took 32 s at best, and 51 to 63 s otherwise.**
That is one shard's part of a node with 100 million keys and four cores. Such a node was not run. No change to the engine came of it: the one that was tried gained a tenth, and was not kept.

This follows [dense nodes](dense-nodes.md) and [what holds a rebuild back](rebuild-limits.md), whose estimate of 20 to 30 s it replaces.

## What was run

Keys had 12 bytes and values 32, in 512 partitions. Each node had one core, a cache of 256 MiB and `index = 4GiB`. The generator shared those three cores, and at times a build or tests did too.
The machine's other 29 cores were kept at a load average of 30 to 95, and the noise probe often stalled for over 20 ms. **So the counts hold, the times are upper bounds, and the tails prove nothing.**
The same opening took 16 s at one time and 29 s at another. Each figure is from one run of 7ffe9912, or of "Let deletes go on while a full disk writes an image" where it says *later*.

The nodes were started by hand, and loaded by `bench load --keys 25000000 --value-bytes 32 --threads 1` with `--preload`, and then `--preloaded --uniform-writes`. Every answer was checked. At the end, a million keys were read back right.
Each load had a ledger of its own, so it could tell a missing or garbled value, and one older than its own writes, but not one that an earlier load had replaced.

## Filling and cleaning

| | |
|---|---|
| The fill | 372 s, or 67,000 keys a second. No node refused a write |
| Memory for each key | 63 bytes of index. The process had 2.6 GB, or 104 bytes |
| Disk for each key | 195 bytes after the fill, and up to 269 under overwrites |
| Routine repair during the fill | Each node listed 26 to 48 million keys, to fetch at most 112 |

Then came six minutes of 38,000 uniform overwrites and 7,000 reads a second, and *later* six of 25,500 and 4,500. No node refused a write. The generator's own loop was saturated at times, and failed 31,000 and 140,000 requests.

- **Cleaning** began after three minutes. Its debt rose to 180 MB, at an urgency of up to 0.9, with about a tenth of a core. The runs were too short to show that it levels off.
- **A merge did not end while the overwrites went on.** It began at 256 runs, shares its turns with cleaning, and took about four minutes, the last three under a light load. Meanwhile there were 345 runs of up to 1.8 times the image's size, and a start must load them all.

## The time to vote

Seconds, from the start of the process. The first two rows had 10,000 operations a second, a sixth of them writes, and failed none. No start had a warm-up, since its keys take longer than the 16 s that it may use.

| Stop | Runs, GB | The JVM | Opening | Catching up | All vote | Ready |
|---|---|---|---|---|---|---|
| Orderly, just after a merge | 1.1 | 6 | 16.5 | 9, for 63,000 keys | **32** | 52 |
| A kill during a merge | 1.8 | 6 | 33 | 12, for 114,000 keys | **51** | 146 |
| A kill of all three, idle, *later* | 1.1 to 1.3 | 8 | 27 to 34 | 15 to 20 | 57 | |
| A kill, idle, on each build | 1.1 | 8 | 28, 27 | 23, 22 | 60, 58 | |
| A kill, idle, *later* | up to 1.6 | 7 | 45 | 11 | 63 | |
| The least possible | 1.0 | 1 | about 4 | under 1 | about 6 | |

The last row is an estimate. Clearing 1.6 GB of new pages took the kernel 2.7 s, and a copy of the files ran at 250 MB/s. It supposes an index that is read back as it lay in memory, which the runs are not.

- **The JVM and the catch-up are mostly cold code.** In the first 7 s after an opening, the compilers had half of the one core, and the interpreter a fifth of the loop. Four shards on four cores would share that cost.
- **Opening is the part that four cores would not shorten.**
- In the fourth row no partition voted for 20 s, and then all did within 3. Both kills came within 80 s of the return of the other two. The last kill did not repeat it, and **the cause was not found.**
- After a kill, `/ready` waits for the cache to be refilled from the log, which is slow with small values.

Read p99 in the 10-second windows was 4.8 to 21 ms around the orderly stop. Around the kill it was 4.1 to 26 ms, and 117 in one window before it.

## Where an opening's time goes

The store of the second row was opened by itself. It had 39 million entries and 10 million moves in 319 runs. The loaders were only partly timed in turn, and on one core or three. The loop's CPU, in seconds:

| Loader | Runs |
|---|---|
| One run after another, as it is | 20.5, 21.9, 20.3, 21.3 |
| All runs side by side, a partition at a time | 19.8, 19.5, 18.5, 18.9 |
| The same without prefetching | 19.9 |
| The same with the JVM's usual limits on traps and inlining | 15.2 |
| The same, reading and decoding only | 5.9 |

I guessed that cache misses were half of the time, since each run goes through the whole index, and that a partition's 3 MB would stay in the caches. A core here has 1 MB of its own, and the rest is shared with 31 busy ones.
The profile stayed flat, at 380 ns a change. The gain of a tenth did not pay for two blocks of every run in the heap, and for a rule that carries a drop over to the hidden partitions.
It is in "Load the runs side by side, a partition at a time", and gave the same sums of versions. No test was run on it. It may gain more on a quiet machine.

## A rebuild

One node was killed and started on an empty folder, under 10,000 operations a second. No request failed.

| Phase | Seconds |
|---|---|
| The JVM, and a warm-up that one core doesn't end in its 30 s | 36 |
| Copying, at 125,000 keys a second, with three quarters of the new node's core | 199 |
| From the first whole partition to the last, at 8 a second, with only 120,000 keys listed | 63 |
| In all | **298** |

Read p99 was 3 to 22 ms in all but two windows, which had 79 and 140. Before and after the rebuild it was 3 to 29.

## What stands in the way

1. An opening costs 0.4 µs for each change in the runs, and no part of that is over a quarter. Only an index that is saved as it lies in memory would make it several times quicker, and that is a new format.
2. The runs reach 1.8 times the image before a merge has ended. Merging at 1.25 times the image, not 1.5, would by arithmetic take a sixth off the worst opening, and double the merges.
3. The options that keep compiled code steady cost an opening a fifth, in one run.

# Where a node's microseconds go

## The problem

The targets are 32,000 ops/s a server core for 256 Java clients, and 120,000 for one dense client, within the read objective. **Both are missed.**

## Method

Three one-core nodes with 512 partitions and 200,000 Zipf keys, on a virtual machine whose other cores were busy. The compilers had other cores during the warm-up, and CPU leaves them out.
Variants took turns every 2 or 3 s in an uncommitted build. Tails are those of the median second, so none is a capacity. Uniform keys, other sizes of value and TLS were not measured.

**A busy node's cost is elastic, which hides small gains.** In one run the cores were 95% busy at 81,000 ops/s (35 µs each) and 96% busy at 102,000 (28 µs), with a read p99 of 11 to 15 ms at both.
So the target's rate is served, but not quickly enough. Small changes were therefore judged by their share of the profile.

## Result

Builds from before these changes and after them, in one run of each.

| Load, ops/s a core | Server µs before | After | Read p50 / p99 before, ms | After |
|---|---|---|---|---|
| Crowd, 10,000 (runs 25 minutes apart) | 72.9 | 55.9 | 0.73 / 2.6 | 0.95 / 2.4 |
| Crowd, 20,000 | 44.6 | 38.7 | 1.45 / 5.8 | 1.22 / 3.7 |
| Dense, 60,000 | 14.4 | 12.9 | 1.28 / 4.9 | 1.33 / 4.0 |
| Dense, 80,000 | 11.5 | 10.7 | 2.03 / 6.5 | 1.73 / 5.8 |

Below capacity, writes are slower: in the first row, p50 rose from 3.0 ms to 3.9.

**No gain in steady capacity has been shown yet.** `bench capacity` on this rig held none of 21,000, 18,000 and 15,000 a core, in a run that it called too noisy to count. The last two missed by their p999 alone.
On twelve server cores of another machine, a build from half-way held 18,100 a core in one run, with probes compiled in.

## The account

Percent of all samples on the three nodes. The later build also has other changes of the same day.

| Part | Crowd at 20,000 a core, before | After | Dense at 80,000, before | After |
|---|---|---|---|---|
| The kernel sends | 21.8 | 23.9 | 3.5 | 2.8 |
| It delivers to the client, which on loopback the sender pays for | 14.3 | 17.6 | 5.6 | 3.8 |
| It receives | 5.7 | 6.0 | 1.4 | 1.5 |
| The loop's waits and timers | 6.6 | 5.9 | 4.6 | 5.0 |
| Codecs and transport | 8.2 | 7.8 | 10.7 | 12.5 |
| Votes, reservations and the time | 8.7 | 6.8 | 23.5 | 19.2 |
| Index and cache | 5.3 | 6.0 | 13.4 | 17.5 |
| The log, on the loop | 3.8 | 4.3 | 7.5 | 9.4 |
| The commit thread | 5.7 | 7.6 | 5.8 | 4.8 |
| Cleaning and runs, with their threads | 6.9 | 5.6 | 12.3 | 10.7 |
| Repair and ticks | 7.1 | 3.7 | 7.9 | 6.5 |
| Metronome, control loop, collector and the rest | 5.8 | 4.9 | 3.6 | 6.5 |

**The roofline.** A bare echo in C costs 12 to 15 µs for an operation's 2.5 requests. A crowd's packets cost us 18 of 39 µs, and all else 20. The target allows 31 with no idle time, and about 25 with enough for the tail.
So all else would have to shrink to a half or a third, though no part of it is over 3 µs. For a dense client the bare prototype takes 6 µs, the target allows about 7, and we take 10.7.

## Each change

| Change | Gain by itself |
|---|---|
| [Spaced turns](spaced-turns.md), on ticks, with answers first | 7 to 16% for a crowd, and more at lower rates |
| [Repair by sums](repair-sums.md) | 6% for a crowd, 2% for a dense client |
| A batch's partitions and reservations are fetched together, and the members' clocks are compared once | Dense: 10.9 µs to 10.3. A crowd's total did not move |
| Datagrams are marked as not to be fragmented, so the kernel draws no number for them | 0.3 µs of a crowd's profile |
| Datagrams are copied through buffers | 320 ns to 155 for a request and its reply, in a microbenchmark |
| [No third round](disagreeing-replicas.md#later-no-third-round) for a hot key | Up to a sixth of the p99, for 1 to 2% more CPU |
| A replica rests while its reservations are on time | None that the profile shows |

`-XX:PerMethodTrapLimit=0`, which servers use, also switches off some of the compiler's intrinsics. A capturing lambda then takes 120 to 200 ns to make, not 10 to 20, and `MemorySegment.copy` calls into the JVM for an array's length.
In a profile these show as `allocateInstance` and `JVM_GetArrayLength`. A record or a `ByteBuffer` avoids them.

## What did not pay

| Tried | Result |
|---|---|
| Commits 8 ms apart on a busy shard (a8220226) | 6% less CPU in a first run, and none in a second. There read p99 rose from 4.4 ms to 7.5, since a batch is applied and acknowledged in one go. Taken out in 8dfd3dc6 |
| Spreading a commit's acknowledgements over several turns | The same read p99, and write p99 25 ms against 20 |
| Taking a shard's socket out of epoll | 0.4 µs of the profile, and nothing in the total |
| Turns of 0.9 or 1 ms | No less CPU near the limit |
| Fetching all of a cached value ahead | Nothing |
| The serial collector with 8 MiB of young space on huge pages; the compiler's usual flags | 12.2 and 12.3 µs beside 12.6, on the three nodes of one run |

Garbage fell only from about 2.4 KB an operation to 2.0, by a sampling profiler. Written values are a fifth of it, and a read's objects a third. Neither was removed, since the collector's trial bounds the gain in CPU at a few percent.
Not built either: an unacknowledged third copy (by arithmetic 2% of a crowd's CPU), and reserving on one replica only after a mismatch (under 1% of the messages).

## What is left

1. **The hottest shard.** Under Zipf keys it limits a node of several cores. Its disk threads, a tenth of its core, could run on the others.
2. **Disagreement.** Near the limit 6 to 12% of reads take a second round, and they are the p99.
3. **Commits.** Each is six operations of this disk, since ext4 without a journal writes the inode at every sync.
4. **The metronome and the control loop,** each over 2% of a one-core node. The first could beat only when a loop is late. The second answers each client's question about the map alone, on cold code.

With [G1 and the rest](hot-loops.md), the crowd's capacity on the quiet rig rose from 18,000, 15,600 and 20,700 a core (2effa186) to 20,600, 23,700 and 23,700 (fd2d419c). In turn with each, 0.3.0 held 13,600 to 15,700.

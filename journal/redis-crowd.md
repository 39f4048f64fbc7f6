# A crowd of Redis cluster clients

[A later page](coordination-cost.md) supersedes the account, and the verdict on hurried commits.

**Problem.** 256 cluster clients missed the read objective at 3,000 ops/s a core. The aims were 15,000, and 45,000 pipelined.

**Result. Neither aim was reached, and no design below made the port cheaper without harm.** The crowd's median second had a p99 of 4.9 ms once, at 8,000 a core, and the cores were full at 12,000.

Figures are from `bench load` on three one-core nodes with 30,000 to 200,000 keys. The machine was busy: the same client code cost 1.4 times what it had before, at a similar rate. So it can't judge the objective.
Designs were switches in uncommitted builds, and took turns every 2 s. No answer was wrong in the seconds that were measured.

## The account

Shares of the nodes' CPU at 10,000 ops/s a core, where an operation cost 94 µs.

| Part | Share |
|---|---|
| The kernel sends to clients. On loopback that includes their receiving, and waking them | 18% |
| The rest of the loops' time in the kernel: peers, receiving, sleeping, being preempted | About 17% |
| Commit and background threads | 8% |
| Compilers, collector and metronome | 9% |
| Redis code, with what it asks of Netty | 9% |
| Coordinator | 9% |
| Replica and engine | About 16% |
| Transport and codecs | 7% |

`WriteGuard` took 0.3% and recording latencies 0.03%. An operation makes 3 system calls and about 6 KB of garbage, of which a quarter is values. No method of ours has over 2%.

**The floor.** A crowd's command needs one receive and one send, which nothing can batch. They cost about 17 µs here, so a store that did nothing would fill a core at 60,000 ops/s. Peers took only 0.2 sends an operation at the limit.

**Slow reads.** We expected them to be behind writes. But of those over 4 ms, about four fifths waited for replicas, and under a fifth behind earlier replies. A nearly full loop's turn takes over a millisecond, and a read needs several.

## What was tried

| Design | ops/s a core | CPU | Read p50 / p99 in ms, before and after |
|---|---|---|---|
| Turns at least 400 µs apart | 10,000 | −9% | 1.4 / 13, 3.2 / 35 |
| Packets to peers 400 µs apart | 10,000 | −4% | 1.4 / 13, 2.2 / 16 |
| Replies leave after the turn's packets to peers | 10,000 | +1% | 1.4 / 13, 1.6 / 15 |
| Commits are not hurried for reads behind writes | 8,000 | −7% | 1.0 / 4.9, 0.7 / 4.3 |
| The same, once other commits were 2 ms apart | 7,000; 12,000 | −3%; −2% | 1.6 / 9.8, 1.5 / 8.5; 5.0 / 24, 3.4 / 26 |
| No hop to the key's loop, on nodes of three cores | 8,000 | +8% | 2.1 / 32, 2.8 / 49 |
| The shards' ports there, in a separate run | 8,000 | −2% | 2.1 / 32, 1.2 / 71 |
| A miss of the own cache stays in `FirstRound` (a91a333c) | 20,000 pipelined | 0% | 1.9 / 31, 1.8 / 23 |
| A key in flux does not ask all three | 20,000 pipelined | +1% | 1.8 / 23, 1.7 / 28 |

None was kept. Unhurried commits deserve a trial on a quiet machine. They may lose on larger nodes, where each connection carries more, and more reads wait behind writes.

## Other loads

One short run each. Cost falls with load, so the rows don't compare.

| Load | ops/s a core | µs an operation | Read p99, ms |
|---|---|---|---|
| Crowd with TLS, whose own code was 8% | 7,000 | 140 | 100 |
| Pipelined, 1 KB | 15,000 | 58 | 14 |
| Pipelined, writes of 100 B | 25,000 | 36 | 14 |
| Pipelined, writes of 16 KB | 4,000 | 214 | 18 |
| `MGET`s of 30 | 25,000 | 33 | Not noted |

The keys were loaded with 1 KB, so in the rows for other sizes the colder keys kept an earlier size.

## The driver

`--via cluster` used the shards' ports, which are off by default. It now uses the nodes' own. It also parsed each client's topology, of up to 190 KB, on a thread that dozens of clients share.
That may explain the miss at 3,000, but we did not test it apart. Topologies now have a thread of their own.

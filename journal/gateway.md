# The gateway's tail

**Problem.** At fa83151 a gateway had a read p99 of 9 to 10 ms, against a limit of 5. It had only run on a quarter of the Slice rig,
sharing its cores with the generator. With two cores of its own, a trial build held 4.8 ms in the worst of eight windows on one
8-core virtual machine, and 5.4 on another.

The rest is from the whole Slice rig at 120,000 ops/s, with a tenth of the keys read in lookups of 30. The machine had 32 cores, and ten of them were building and testing.
There the Java client had a p50 / p99 / p999 of about 0.9 / 2.7 / 4.7 ms in calm windows. Designs were switched at run time in an uncommitted build,
every second or two. A figure is a typical second of about 22: the median in the first table, and the geometric mean in the second.

## Four loops and 24 connections

| Design | Read p50 / p99, ms | Lookup p99 | Nodes' µs | Gateway's and generator's µs |
|---|---|---|---|---|
| A connection's loop coordinates all of its keys (fa83151) | 1.83 / 5.7 | 6.5 | 67.3 | 40.1 |
| A command hops to the loop of its key's shard | 1.71 / 5.1 | 5.3 | 66.5 | 41.5 |
| No hop, flushes 250 µs apart | 1.82 / 5.2 | 5.9 | 66.7 | 39.3 |
| The hop, flushes 250 µs apart | 1.73 / 5.5 | 5.9 | 64.0 | 40.0 |

Gathering had been suspected of adding waits. In fact a gateway gathers only on slow networks, and making it do so changed nothing in the tail.

All four miss. One read in eleven goes to a disk, and the generator hands over some twenty reads at a time, which left on one connection. Replies leave in order, so each read
waits for the slowest before it, and the gateway's p99 is about the Java client's p999. No gateway can cure that. A client can, with more connections.

## Six loops and 384 connections

| Most commands in one send | Hop | Read p50 / p99, ms | Lookup p99 | Nodes' µs | Gateway's and generator's µs |
|---|---|---|---|---|---|
| All at hand | yes | 1.31 / 3.9 | 4.4 | 72.3 | 53.1 |
| 4 | yes | 1.17 / 3.6 | 4.8 | 73.8 | 62.7 |
| 4 | no | 1.18 / 3.9 | 5.3 | 76.8 | 62.4 |
| 1 | yes | 2.05 / 16.4 | 19.0 | 70.7 | 72.2 |
| 1 | no | 2.18 / 16.9 | 20.6 | 73.2 | 72.9 |

No pipelining at all was expected to be best. It costs two packets for each command, and the ten cores of the gateway and the generator could not keep up.

## The choice

077c9e5 replaced the first design with the hop. It had been left out after a trial with two loops and six shards, where it saves few links. It still loses on a very small
rig: with two loops and three shards it cost 5 µs more an operation, and p99 was 2.4 ms against 2.1. With one loop there is no hop.

The same commit pins the loops and lowers the JVM's other threads, as in a node, when the gateway has a loop for each of its cores. Every row above had that, so its own worth was not measured.

With six loops, 240 connections and at most 12 commands on each, shortened scenarios then gave these worst windows. No read failed.

| Scenario | Read p99 / p999, ms | Lookup p99 | Windows met |
|---|---|---|---|
| `steady` | 4.3 / 8.5 | 5.3 | 6 of 6 |
| `pause` | 6.6 / 44 | 9.6 | 1 of 7 |
| `storm` | 8.3 / 31 | 14.0 | 4 of 7 |

The windows of the faults had a p99 of 5.1 to 6.9 ms. The likely cause is that an absent node's reads go to cold caches, so more reads wait behind a disk. The p999s over 20 came after
the nodes were whole again, and were not traced.

Shallower pipelines (480 connections, 4 commands each) did not cure it. In the short forms at 4a66b16 the worst p99 was 5.1, 7.0 and 7.6 ms, with 18 of 19, 9 of 13 and 7 of 12
windows met.

## Another machine

We were about to try fewer syncs as a cure. The control run, on another host, had a calm p99 of 1.1 ms with no change at all, and [the interval made no difference](disk-calls.md#the-commit-interval) there.
That disk read in 0.06 ms, and an operation cost the nodes 44 µs against 74. The same build then held `pause` and `storm` at full length, with a worst p99 of 3.0.

Two hours later that host was busy, its disk took 0.1 to 0.3 ms, and the calm p99 was 3 ms, with one window of 7. So the miss is mostly the machine's, and a gateway magnifies it: it has
no slack where the Java client has some. What remained in the windows of a freeze was ours, and became [a cure of its own](replica-away.md#cure-5-a-waiting-read-starts-the-commit).
[Performance](../docs/performance.md) has the present figures.

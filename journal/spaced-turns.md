# Spacing a busy shard's turns

## The problem

At half of its capacity, a node's core was 69% busy. A loop woke for every packet or two, and each turn cost a wake-up, three system calls and cold caches.
That left little time for the compilers and the collector, which share the core.

## Measurements

Three one-core nodes, 256 clients, 200,000 keys and 512 partitions, on a shared virtual machine. A loop slept until a fixed time after the start of its last turn.
The variants took turns every 2 s, three times each, in an uncommitted build. Cells are medians, and CPU leaves out the compilers'.

| Ops/s | Least turn, µs | Server µs an operation | Busy | Read p50 / p99, ms | Write p50 |
|---|---|---|---|---|---|
| 30,000 | None | 68.7 | 69% | 0.73 / 4.4 | 3.7 |
| | 250 | 63.6 | 63% | 1.00 / 3.8 | 4.2 |
| | **500** | 57.6 | 58% | 1.23 / 3.0 | 4.6 |
| | 1,000 | 54.9 | 55% | 1.70 / 4.0 | 6.0 |
| 60,000 | None | 43.5 | 87% | 1.08 / 6.6 | 5.7 |
| | **500** | 38.5 | 77% | 1.53 / 7.4 | 6.4 |
| | 1,000 | 39.0 | 78% | 2.11 / 6.6 | 7.9 |

Half a millisecond takes most of the gain, and adds as much to the median.

## When to space them

| Rule | Verdict |
|---|---|
| Whenever the loop is busy | One thread that calls and waits keeps a loop busy too, and would get 2,000 answers a second at most |
| While each turn gathers several messages | That spares one thread, but not a pool of twenty |
| **While spacing does not lower the rate of messages** | Built. It tests the very harm to be avoided |

The first two were weighed on paper. Every 0.64 s a shard counts its messages for 20 ms with plain turns, and for 20 ms with spaced ones.
So a crowd loses a 32nd of the gain, and callers that wait lose at most a 32nd of their rate. Below 8,000 messages a second nothing is spaced.

Only native clients' messages count. A Redis command passes through several loops and waited at each, which doubled its median for 3 to 6% of the CPU.

## Ticks, and the order within a turn

The same rig, six turns of 2 s each. Each row leaves out one thing. The host stalled often, so no p99 is given.

| | 42,000 ops/s: µs an operation | Read p50, ms | 60,000: µs | Read p50 |
|---|---|---|---|---|
| **As built** | 48.3 | 1.09 | 40.0 | 1.37 |
| 0.5 ms after the last turn, not on ticks of the wall clock | 50.2 | 1.15 | 41.4 | 1.39 |
| Answers wait for the turn's commits and background work | 49.8 | 1.27 | 40.2 | 1.47 |
| No spacing | 53.9 | 0.81 | 43.0 | 0.99 |

These nodes share a clock. Where clocks are over 0.1 ms apart, expect the second row.

For a dense client at 240,000 ops/s, answering first showed no clear gain: read p50 2.10 ms against 2.22, p99 7.2 against 6.4, and write p50 8.6 against 7.7.

I first read a shard's datagrams last in the turn (172dcfa4). That did nothing for streams. The log also took the time spent sending for a pause in the writes, and committed more often.

# Where the time goes on one quiet machine

**Verdict.** The nodes mostly send. Their loops spend twice as long in the kernel as in the store's code, and an operation costs 2.2 times the CPU of its packets alone. The disk is not the limit.
The tail gives way long before the cores are full.

## Method

One run of 14bb35bb2: 256 Java clients, three nodes of four cores, 2 million Zipf keys, and 185,856 ops/s for 300 s, on a 32-core AMD EPYC VM. All 30 windows met the objective, nothing failed, and no answer was wrong. The nodes cleaned 48 GiB.
`bench/thread-sample.sh` gave the threads' time for 289 s, `/proc/diskstats` the disk's, and the JVMs' logs their pauses. Latencies are those of the median second. [The fleet's table](where-the-time-goes.md) is its counterpart.

## The table

| What | Took | Limit, and how it is counted | Typical, slowest 1% | Computing, sending, disk, waiting | Why the slowest were slow |
|---|---|---|---|---|---|
| The whole load | 42 µs of server CPU an operation, at 15,500 ops/s a core | 19 µs, or 52,600 a core: a C program that only moves the same packets, measured earlier at 20,000 a core | The loops ran for 47 to 62% of the time | A loop: 17% in its own code, 37% in the kernel, 8% waiting for its core, 38% asleep until requests come | Probably popular keys: the three busiest loops ran 60 to 62%, and the median one 54% |
| A read | 1.1 ms | Not measured. A bare echo at this rate filled the generator, and took 9.5 ms | 1.1 and 2.3 ms. The slowest 0.1% took 3.8 | No disk, since every value was cached. Up to 0.3 ms is the generator's own delay | Not traced one by one. A second's slowest read took 10 ms. Each node also paused for 9.4 ms (at most 13) every 16 s, which is 0.06% of the time |
| A write | 4.4 ms | 0.35 ms: [a commit's calls in C](redis-generator.md#commits), without the network | 4.4 and 7.7 ms | A commit thread: 1% in its own code, 7% in the kernel, 9% waiting for its core. The disk took 0.19 ms for a write, and 0.13 for a flush | Not traced. The disk's own time is a seventh of it, so it mostly waits, for its round trips and for the next commit |
| Cleaning and merging | 1% of the cores | The 95 MB/s that are stored | | The one disk wrote 199 MB/s, in 26,900 writes and 4,900 flushes a second | The worst second had a read p99 of 5.1 ms, and the next 4.3. Neither had steal time or a stall of the probe |

A loop's time in the kernel is counted as sending, since it never calls the disk.

## What stands in the way

- **Packets.** The kernel takes 24 µs of an operation in the loops, and the store's own code 11. The aim of 25,000 a core leaves 40 µs for everything, with no idle time.
- **Queues at busy cores.** In [holds of 20 s](figures-of-0.6.0.md#capacity), 21,800 a core held once, with the cores 77% busy. 24,000 missed in the three runs that tried it, all on noisier hosts. A loop shares its core with its commit thread, and each waits for the other.
- **The host.** This run first tried 240,000 and 211,000 ops/s while the host withheld 8 to 12 cores, and had a p99 of about 30 ms. It was quiet from then on, so this rate is a lower bound of the capacity for five minutes.

# The cost of the log

The 4 ms interval is now [only for a busy loop](commits.md).

## The problem

Writes were 63% of a node's CPU, and the plan was to encode straight into the disk's buffers. A profile said otherwise. Under the dense client, encoding and
framing were 1.4% of a node and pending puts under 1%. The commit thread was 9 to 11%, and waking it 1.6%, with the crowd as with the dense client. A commit
sleeps three times, for the data, the inode and the flush, whatever it holds. So the lever is the number of commits.

## Fewer commits

A flat longer interval had been rejected [before](disk-calls.md) for two reasons. Each has a cure.

- **It slows writers that wait for each acknowledgement.** The interval now doubles, up to 4 ms, only after a batch whose changes arrived both in the first
  half of the wait and in its last quarter. Otherwise it halves. One such writer got 952 and 958 writes a second against 858, and fifty got 18,700 and 21,200
  against 23,100, in single noisy runs.
- **Replicas disagree for longer.** They do only because each commits at a phase of its own. Commits now fall on multiples of the interval in wall time, so
  the window is the difference between the syncs. Here all nodes share one clock. With clocks more than a millisecond or two apart, expect the middle row.

`bench capacity --form short --no-search --trials 1 --hold 10 --warm-up 25 --keys 100000`, three one-core nodes on an 8-core virtual machine, the variants in turn.
CPU is the servers', less the compiler's. The first figure in each cell is from an older tree. The host's noise is as large as the effect on CPU, so trust the
counts. The 1 ms rows lack the old rule of 2 ms after a few blocks, which flatters the gain a little.

| | µs an operation | Context switches | Third replies, % | Read p99, ms | Write p99 |
|---|---|---|---|---|---|
| **One client, 70,000 ops/s** | | | | | |
| Every 1 ms | 37.4, 26.0, 25.0 | 0.36, 0.40, 0.41 | 5.2, 3.6, 3.6 | 7.3, 3.1, 2.3 | 12.8, 5.8, 4.8 |
| Up to 4 ms, any phase (e939f80) | 28.8 | 0.29 | 6.8 | 4.8 | 9.9 |
| Up to 4 ms, on the clock (c95c768, kept) | 26.5, 17.8, 24.0 | 0.26, 0.29, 0.26 | 1.9, 1.6, 3.6 | 3.5, 1.9, 5.5 | 8.3, 6.7, 10.9 |
| **256 clients, 15,000 ops/s** | | | | | |
| Every 1 ms | 138, 107, 113 | 2.03, 1.82, 1.84 | 1.3, 1.0, 1.0 | 4.7, 1.9, 2.4 | 7.1, 4.4, 4.7 |
| Up to 4 ms, any phase | 108 | 1.71 | 2.6 | 2.6 | 6.7 |
| Up to 4 ms, on the clock | 118, 96, 112 | 1.75, 1.46, 1.45 | 1.1, 1.2, 1.4 | 3.6, 1.9, 2.6 | 7.4, 5.8, 6.6 |

The kept design used less CPU in all six pairs. The run with a read p99 of 5.5 ms was not traced. 8 ms saved little more in the commit thread (15.5 µs a put
against 19.1, and 32.1 before, at 2,500 puts a second) and would double the wait.

What I had missed: the Redis protocol answers in order, so a read's reply waits behind a write's, and a 4 ms commit would be in the read tail. Those writes now
ask for 1 ms, and keep it for their whole shard. They also lose the old rule that ended a small batch at a block, so by arithmetic a shard with 5,000 such
writes a second pads about 40% where it padded under 10%. That was not measured. The rule went because it made some writes wait two intervals, and different ones on each replica.
Since then, [only writes that reads do queue behind](redis-cost.md) ask for it.

## Each change alone

One store on a loop of its own with real files, and no network: 300,000 keys, 30,000 puts of 1 KiB a second, Zipf 0.99, 12 s measured after 22. Two variants
ran side by side, on four cores each of the same machine. CPU is that of the loop, the I/O threads and the collector, and includes making the load.

| After | µs a put | Of it, commit thread | Commits a second | Bytes allocated a put | Written over ingested |
|---|---|---|---|---|---|
| 42765c5 | 19.1, 19.3 | 4.3, 4.5 | 704, 776 | 1,434, 1,481 | 1.73 |
| Up to 4 ms | 17.4, 15.1 | 2.9, 2.2 | 250 | 1,466, 1,498 | 1.73 |
| Gathering values into the disk's buffer (4ede601) | 15.7, 14.9 | 2.1, 2.1 | 250 | 1,454, 1,470 | 1.70 |
| Pending puts in a flat table (154e373) | 15.6, 15.1 | 2.4, 1.9 | 250 | 1,374, 1,337 | 1.72 |
| Two slices in a commit's write (489b137) | 15.9, 13.6 | 2.2, 1.5 | 250 | 1,334, 1,346 | 1.71 |
| The flat index (577a147) | 14.6, 11.7, 13.3 | 1.7, 1.2, 1.5 | 250 | 1,285 to 1,331 | 1.79 |
| Batched misses in writing runs (7be4e07) | 14.1, 11.0, 13.7; later 12.3, 13.5 | 1.3 to 2.1 | 250 | 1,173 to 1,265 | 1.77; later 1.72 |
| Only the last put of a key in a batch (652e6f1) | 12.9, 13.1 | 2.0, 1.8 | 250 | 1,131, 1,141 | 1.56 |

Only the interval and the index gain CPU beyond the noise. Gathering stays because it removed a copy and a special case for large values. Leaving out
overtaken puts cuts the bytes written by a tenth, and by nothing with uniform keys.

## How far from the floor

The prototype spends about 6 µs on a put, with its share of reads and of the network, on a quicker host. Before the last two rows, the 15 µs of a larger store were about:

| Share | On |
|---|---|
| 27% | Index lookups and updates, for puts and for moves, nearly all of it cache misses |
| 23% | Cleaning's survey, copies and writes. It moves 0.55 bytes for each one put, which the limit of twice the live data forces |
| 11% | Commits in the kernel. A fifth of that writes the inode for its times, on ext4 without a journal |
| 9% | Flushing and merging runs |
| 5% | Encoding, copying and checksums for the log |

A put still allocates: its record, its waiter and its entry, about 200 bytes. The rest is cleaning's copies of cached values, and entries on their way into runs.

Two ideas were weighed and not built. Writing a flush from the log's own records would make it a plain copy, but it keeps overwritten entries, so merges, which
cost more, would come two thirds more often. Committing through io_uring moves the sleeps to the kernel's threads, and had been [rejected](disk-calls.md) because it can block the loop.

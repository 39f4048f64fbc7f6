# Quicker and cheaper commits

## The problem

Write p99 was 9 to 10 ms, though a sync takes 0.3 to 0.7. The commit thread was 8% of a node's profile.

## Measurements

Three one-core nodes, 256 clients at 33,000 ops/s, 200,000 keys and 512 partitions, on a busy virtual machine with a shared disk. The variants took turns every 2 s, six times each, in an uncommitted build. Cells are medians.

| Variant | Server µs an operation | Of it, the commit thread | Read p50 / p99, ms | Write p50 / p99 |
|---|---|---|---|---|
| 4 ms, batch and mark in two tasks | 65.9 | 5.5 | 0.79 / 3.3 | 4.9 / 8.9 |
| 4 ms, one task | 64.6 | 5.1 | 0.79 / 2.6 | 4.8 / 8.1 |
| 2 ms, one task | 69.9 | 9.9 | 0.85 / 2.9 | 3.6 / 7.0 |
| 1 ms, one task | 72.3 | 13.5 | 0.89 / 4.3 | 3.2 / 10.3 |

A commit costs its thread about 220 µs here, whatever it holds. At 1 ms the median gains little more, and both tails get worse.

## The choice

- **One task writes the batch and then its mark.** The system calls and their order are the same. The scheduler counts it as two writes, so a slow disk seems no slower.
- **A stream of writes is committed every 2 ms, and every 4 ms once the loop works 65% of the time.** Below capacity the CPU is spare. The price there is 7% more CPU, and twice the syncs and padding.

The first version let a store close between a batch and its mark, and then wrote to the closed file. Seed 210011035 with `--membership` showed it, on the tree that became 68d720ef.

## Not built

| Option | Why |
|---|---|
| Commits from the loop, through io_uring | A probe in C took 65 µs of the core where one task took 145. But a batch with its linked mark was durable after 1.0 to 1.5 ms, against 0.5 to 0.7. The kernel [updates the file's times on the loop](disk-calls.md#writes), where it can wait for a journal. And the fault tests see and fail syncs through `strace`, which a ring would blind |
| Sync each mark together with the next batch | By arithmetic it gains one sync's time for the same number of syncs. One power cut could then garble both, which counts as damage |
| No mark under load | A last batch that rots would pass for a torn one |
| Copy a written value off the heap as it is put | It is held only until its commit, and goes from there straight to the disk's buffer and the cache. That would add a copy, and gain only if the codec made no array |

# Rebuilding in a convoy

[Making copies cheap](cheap-copying.md) supersedes the rates here, and what this says of moves and of the work that is left.

## The problem

An emptied node was rebuilt at 15 MB/s on idle cores. Its pace was [one cause](copy-pace.md). The other was that a pull goes through one partition in sequence order, and hundreds of partitions share a log.
So each value was a disk read, at 20 to 29 µs of CPU, where a KiB read in order costs 0.3. Reading ahead [covered only small values](small-values.md), and read the log once for each 64 MiB.

The aim was 450 MB/s of 1 KB values, and a million small keys a second, into four cores. That leaves 9 µs and 4 µs a key for all that the new process does.

## Options

`LayoutTrial` (858b42a4) fills a real store with 200,000 values of 1 KB in 512 partitions, overwrites twice as many, and counts the reads that copying would take. Values within 16 KiB share a read.

| For each value, with skewed / uniform overwrites | Reads | KB read | Written over ingested |
|---|---|---|---|
| A fetch of 64 values shares its reads | 0.97 / 0.99 | 1.6 / 1.6 | 1.86 / 2.13 |
| That, and cleaning groups each 16 MiB of survivors by partition | 0.62 / 0.64 | 1.5 / 1.7 | 1.85 / 2.12 |
| A fifth of the partitions abreast | 0.19 / 0.17 | 3.5 / 3.7 | 1.86 / 2.13 |
| That, with grouping | 0.12 / 0.10 | 3.9 / 3.8 | 1.85 / 2.12 |
| **All abreast** | **0.015 / 0.015** | 1.6 / 1.6 | 1.86 / 2.13 |
| That, with grouping | 0.022 / 0.017 | 1.9 / 1.7 | 1.85 / 2.12 |
| A fetch shares its reads, with 6 partitions in the shard, as on 60 large nodes | 0.25 / 0.22 | 3.3 / 3.7 | 1.87 / 2.15 |

**Grouping lost.** We expected it to win. It costs no writes, but most live values have never been cleaned, so it spares only a third of the reads. Grouping the rest would write all data once more.
It also holds 16 MiB a shard on the heap. It is in 858b42a4, and was never run on real nodes, so its CPU and tail are unknown.

**Going abreast won.** The log is in sequence order, and cleaning keeps a segment's survivors together. So one range of sequence numbers is a few stretches of the log, whatever its age.
A leg of 65,536 entries needs bounded memory and no walk over the index, and the log is read once.

**Shared reads in a fetch stay too,** since they are the same `BulkRead`. They serve moves, which have no convoy: a source has too few moving at once for their values to be neighbours.

## Keeping it safe

Each item needs its partition's fence and era, and a shipment has values of a hundred partitions. Three ways were thought through:

| | Verdict |
|---|---|
| Ship a standing with each value | It costs more than the value |
| The source stops shipping a partition whose state changes | A new rule, which must list every state that matters |
| Ship bare values, for entries that an ordinary listing has shown | Built. The item was current under that listing's standing, just as in a slow fetch, and `Ingest` judges it so |

An entry leaves its page only once it is stored. `Pull` then takes the rest of the page and moves the cursor, so a lost shipment or a damaged sector only causes a fetch.
Tickets start at a random number of the source's. The receiver can't choose them, since a repeated call would give one ticket to two entries.

## On real nodes

`bench rebuild` with two cores a node, 1,024 partitions and one dense client, on a machine that other builds kept busy. One run each. Rates are from the first value until whole.

| Data and load | Build | Rate |
|---|---|---|
| 1.5 million of 1 KB, 50,000 ops/s | Before | Not whole after 145 s, so under 11 MB/s |
| The same | The first convoy, unthrottled | 38 MB/s. Read p99 was 6 to 9 ms, against 2 to 5 |
| The same data, 2,000 ops/s | With the first pacing | 33 MB/s, of which 20 s at a false limit. 120 MB/s at best |
| 2 million of 1 KB, 10,000 ops/s | With all of the above | 47 MB/s, 90 at best. It wrote 1.57 times its data. Read p99 was 3.9 to 9.6 ms, against 5 before |
| 5 million of 32 bytes, 4,000 ops/s | e859eb02 | 114,000 keys/s. 190,000 at best |

## What failed, and what is left

- **The receiver is the limit, not the disk.** A source spends 2.7 µs of paced work on a 1 KB value, and about 1.3 on a small one. The new process is cold, and while its loops are full its compiler gets 5% of the cores.
- **Storing in the source's order was slow:** about 5 µs to take a value and 3 to index it, since each was of another partition. Values are now held until several of one page go together. That change was not measured by itself.
- About a fifth of the receiver's loop time goes to listing its new keys back to its peers' routine repair. That could wait until it is whole.
- Each value is still an array, an `Entry`, an `Item` and a `Put` on the heap. The aim probably needs a store that takes a packed page.
- All partitions of a convoy become whole at its end, not one by one.

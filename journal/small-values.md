# Rebuilding a disk of small values

The forecast and the reading ahead were replaced by [convoys](convoy.md).

## The problem

An emptied node with 20 million values of 32 bytes took 437 s to be whole, at some 46,000 keys a second, though that is only 1 GB.
A pull fetches one partition's values in sequence order, and in a log that 2,048 partitions share they lie 150 KB apart. So each cost its source a disk read.

All runs are of three one-shard nodes on two cores each of an 8-core VM, with no caps and no load, one run each.

## A deeper queue is not enough

The scheduler allowed four background reads at a time, which looked like the whole cause. With 5 million keys and 64 MiB caches:

| | Whole after, s |
|---|---|
| 4 reads at a time, 32 keys a fetch | 126 |
| 32 reads | 93, 94 |
| 32 reads, and 64 partitions at once in place of 12 | 86 |
| 32 reads, 256 keys a fetch | 79, 78 |
| 128 reads, 256 keys | 89 |

Then the source's loop was the limit. Submitting reads alone was over a quarter of its CPU, and background work gets half a core. On a disk with a cap on operations none of this would help at all.
The queue now deepens with the rate, up to 32, and small values come 128 at a time (a4bcec5). That stays, since it serves whatever the next step can't.

## Reading less often

| Option | Verdict |
|---|---|
| Keep tiny values in the index | Not built. It is a new format, and the same data would need more `index` than it was stored with |
| Pull hundreds of partitions abreast, and merge the reads that meet | Not built. They drift apart, and where nothing merges, the queue of single reads outlasts every call's timeout |
| A new call that streams the log across partitions | Not built. It would read the log only once, but each item needs its partition's checks of fence and era |
| The source forecasts the partitions, and reads their values ahead | Built. No message changes, and a location never gets other bytes, so a wrong forecast costs only time |

A group is as many partitions as fit 64 MiB, and costs one pass over the log. It took four tries to make that pay:

1. The first was slower than none, at 102 s. Its walk over the index had one slice in the scheduler's queue against six fetches, and took 15 s. With many slices queued: 70 s.
2. Each source read ahead for every partition, and was asked for half. Now a partition's number says which source is asked first, unless that one is far busier. And the walk goes through all partitions abreast,
   so that what it adds to stays in the processor's caches: 55 s.
3. On the way the two sides disagreed about that source, because one had its list sorted. Nothing failed. A good part of the values were simply read singly, which only the rate of disk reads showed.
4. With 20 million keys, copying stood nearly still for 15 s of every 40 while the next group was prepared. That now overlaps.

| | 5 million keys | 20 million | The same on a noisier VM |
|---|---|---|---|
| fa83151 | 136 s | 576 s | 527 s |
| A deeper queue and larger fetches (a4bcec5) | 77 | 306 | |
| And reading ahead (b672ce9) | 55 | 196 | |
| And the next group meanwhile (6b7397c) | 51 | 161 | 266 |

With 20 million keys a source now makes about 0.5 million reads in place of 10 million, and reads 13 GB in place of 7. The new node's own pace, about 160,000 keys a second, is the limit.

Under load, where the scheduler holds repair near its floor, the gain is larger. `bench side-by-side --form short --events repair` on two cores a node, with 5 million such keys and 30,000 ops/s:
whole in 179 s, with 19 of 20 windows met. fa83151 had half of its partitions after 350 s, with 25 of 35 met.

## What it doesn't cover

- Passes grow with the data, so bytes read grow with its square. The store stops reading ahead at one wanted value in 4 KiB, which is about 70 million such keys a node.
- A newcomer copies without fencing, so its order is unknown, and it gains only the first step.
- If the sources have just started too, the first pulls fail and come again in another order. Most values are then read singly.
- A value that cleaning moves after the walk is read singly.

# The flat index

## The problem

At 42765c5 the index took 2.7 of a node's 12.5 µs an operation, and more with more keys. Alone, a lookup cost 0.5 to 0.9 µs and an overwrite 1.4 to 4.1, where a bare table
updated in place cost under 0.08. [The first index](resident-index.md) got its sequence order by appending each overwrite, so it had to pack pages, and packing hashed and
repointed every entry that it moved.

A bare table has none of what the store also needs: sequence order for catch-up and runs, hash order for scans, growth without a pause, and 65 bytes for a key of 16.
And [versions now follow time](failed-writes.md), so every counter has 48 bits where 15 used to do.

## Options for sequence order

Only the last was built. The others' costs are arithmetic.

| Option | Bytes a key | Why not |
|---|---|---|
| No order, and the highest sequence number of each page | 0 | A listing reads about 42 entries for each change. Paging through a whole partition is quadratic |
| A linked list through the entries | 8 | A cursor has no way in but a walk of dependent misses, and an overwrite touches three more lines |
| A list of (ref, sequence number) | 10 to 12 | Too large |
| A list of refs, stale if the entry is outside its block's range | 5 | A stale ref may point into the middle of another entry, so entries could never move |
| **A list of tags, stale in the same way** | 5 | It costs two misses to check a tag, not one. But a tag can't dangle |

A hot key that changes twice within one block of 32 tags is listed once. The sweep rests until a fifth of the tags are stale, which should cost about three checks for each overwrite.

## The rest

- **The table** is linear probing in the order of tags, so it also serves scans. Splitting pages, as extendible hashing does, would have left all of them half empty at once: 18 bytes a key at worst.
  It grows by a seventh instead, and since both arrays are in one order, a watermark is all that a gradual move needs. That is 10 bytes a key.
- **Entries** of one shape lie end to end for the whole shard, and the last fills a hole. So nothing is packed, and an entry must name its partition.
- **The 33 more bits of counter** and 14 of partition came from three places. The key's length moved to the page. A value's length has 16 bits unless the entry is wide.
  And an entry holds its value's offset or its place in the cache, never both: the cache keeps the offset meanwhile. The cache also points back at the entry, so evicting needs no lookup.
- **Cleaning still walks the index,** now as it lies in memory. A round frees at least 4% of the log, so the walk is about 16 entries an overwrite at any size. Parsing the log
  instead would cost two lookups an overwrite, and would read the garbage from the disk. That was not built.

## What each step gained

Uniform keys of 16 bytes in 2,048 partitions, in batches of 32 with prefetching, by thread CPU, with the launcher's compiler flags. An 8-core virtual machine, 2 million keys, two rounds in turn:

| Commit | Lookup, ns | Overwrite, ns | Bytes a key |
|---|---|---|---|
| 42765c5 | 665, 813 | 1,964, 3,142 | 74 |
| 577a147: flat tables, through buffers | 405, 388 | 1,351, 969 | 67 |
| The same through raw addresses | 298, 292 | 817, 723 | 67 |
| 6f08746: also gathering addresses, for a bare loop to load | 356, 397 | 895, 1,318 | 67 |
| A bare table, on another such machine | 92, 94 | 108, 92 | 59 |

These machines vary twofold from minute to minute. Three later rounds of 42765c5 and the final index gave lookups of 1,024, 731 and 940 against 373, 706 and 453,
and overwrites of 4,608, 3,268 and 4,426 against 1,263, 2,085 and 1,496. Two such rounds with 20 million keys gave lookups of 955 and 1,593 against 1,195 and 637,
and overwrites of 5,820 and 4,909 against 2,341 and 2,547, in 64 bytes a key against 63. So at that size only the overwrite is clearly quicker.
The gain in a whole node was not measured apart from the other changes.

**The wrong guess** was that the structure was the whole cost. The first flat index was far from the bare table, and its profile was full of buffer code: the window, the bounds, the session.
Each access was some thirty instructions, which presumably leaves few misses in flight. One reserved range of addresses, with one check, took off a quarter or more.

Following that thought further did not pay. Gathering a batch's addresses and loading them in a loop of their own was no quicker, and a1266e0 removed it.

## How far it is from the floor

Three times for a lookup, and eight for an overwrite. The bare table has one array. Ours goes through four objects to find a partition's page, and with 2,048 partitions those miss too.
An overwrite also lists its tag, sweeps, and keeps the tallies and the fingerprint. Flattening the four objects into arrays by partition is the next thing to try.
The compiler flags take about a fifth: without them one run had 236 and 709.

## A restart is no quicker

The aim was half. A node of two shards on two cores, 20 million keys of 32 bytes, from the command to "serving", three runs in turn:

| 42765c5 | 7c7b48c |
|---|---|
| 19.9, 15.9, 18.8 s | 21.5, 18.5, 19.3 s |

A load is all inserts, and appending was what the old index did best. About 3.4 s pass before the store is opened. Of the CPU after that, page faults take about a fifth, the compiler 15%,
growing the tables 12% (each slot is copied about eight times), prefetching 10% and decoding 5%.

577a147 took 20 to 27 s. Raw addresses, appending in place of inserting when a table grows, prefetching in the loader and a quicker search for a free page together gave the figures above.
Starting each table at its size, and taking the page faults on another thread, [came later](dense-cost.md#a-restart).

# Backups on the feed

The shorter rounds of the feed, and its floor that follows the writes, are not merged. With them, seed 3 of `StandbySeedsTest` with moves never came to rest, and the cause is not traced. They are on the branch `feed-rounds`.

## The problem

A backup [read each key at quorum](backup.md): 41 MB/s on an idle cluster, 5 on busy cores, and from the start again after any failure. The aim was 300 MB/s, and 150 for a restore.

## The design

A backup is [the feed](change-feed.md), written down until it has caught up. A cursor in the file lets it resume, and the last one starts the next backup.
The scan stays for clusters below version 3.

A key can then be in a chain many times. Replaying it in order would briefly show replaced values, and `--overwrite` would delete live keys whose old tombstones happened to be in the backup.
So the checking pass deals the keys to temporary files, and finds each one's last state. Fingerprints in memory would be quicker, but a collision would lose a key.

## Speed

Three nodes, 2,048 partitions and 1 KB values, on a virtual machine whose disk other work shared. One run each, unless a range is given.

| Build | Shards, cores for everything | Backup of an idle cluster |
|---|---|---|
| Pages of 1 MiB | 2, 8 | 33 MB/s once under way |
| The same with `background = unthrottled` | 2, 8 | 90 MB/s once under way |
| Every replica is the source of a third of its partitions | 2, 8 | 21 to 26 MB/s once under way |
| Pages of up to 4 MiB, and a ceiling that grows for bursts | 2, 8 | 50 MB/s in all, 75 at best |
| The same | 4, 8 | 105 to 163 MB/s in all |
| The same, with four cores for each node and four for the command | 4, 16 | 152 to 175 MB/s for 2 GB, and about 255 after the first seconds |

The two changes of the fourth row were not measured apart. The last row costs the nodes 11 µs of CPU for each key, so they are mostly idle.

**The scheduler held it at its floor.** A ceiling grew only while 70% of it was used, and a backup waits for confirmation between its pages. I first tried more sources, to keep every node's queue full.
That made it slower: each then reads its log for a third of the values. It was one term in `Track`'s ranking, and was not committed. Now the ceiling grows from 20%, while the loops are half idle.

Under 30,000 ops/s with 6,000 writes, on 2 shards and 8 cores that also ran the load:

| Beside the load, for 10 s | Read p99 | p999 | |
|---|---|---|---|
| Nothing, before and after | 3.8, 3.9 ms | 7.2, 6.8 ms | |
| A consumer | 5.0 ms | 8.5 ms | Its lag was 0.22 s at the median, and 0.7 at most |
| A backup | 6.0 ms | 11.0 ms | 13 MB/s |

At 12,000 writes a second the consumer lagged by 2 to 4 s. A source reads two bytes of its log for each byte of value, and that reached the floor of 10 MB/s. The ceiling was below the floor, since requests were often slow.

A restore is still ordinary writes. It ran at 68 MB/s on the last row's cluster, where a plain client with 1,500 writes in flight got 80.

## Later changes, whose gains are not measured

These came from reading the code. All figures above are from before them.

| Change | Reason |
|---|---|
| The floor rises by what clients write | At 12,000 writes a second, the old one held a consumer back. A backup under load may now cost reads more |
| A backup syncs its file at checkpoints, in the background | The last sync could have the whole file to write |
| A restore takes each group of shards' keys in turn, with 448 writes under way for each | A backup has one shard's keys for 4 MiB on end, so one shard of each node worked at a time |

`bench/backup` times both commands. Its only run, before these changes, had two cores a node and an overloaded host: 14 MB/s for the backup and 30 for the restore. That is no baseline.

## What is left

- A source has one page under way. With two, its disk and the confirmation would overlap.
- The aim for a restore needs a write that carries many keys.
- A reply of 4 MiB is encoded in one turn of the node's loop.

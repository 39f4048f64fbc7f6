# Making copies cheap

[What holds a rebuild back](rebuild-limits.md) goes on with the sources' pace.

## The problem

[Convoys](convoy.md) took the disk's reads out of a rebuild, but it still ran at 47 MB/s or 114,000 small keys a second. The aim was 450 MB/s and a million keys into four cores.
That is 9 µs for a value of 1 KB and 4 µs for a small key. A profile of `bench rebuild` showed 30 µs for a small key.

By arithmetic a warm receiver needs about 1.5 µs for a small key: a third for the index, and the rest for the log, a flush and the listing. A KB adds 0.6 µs of copies, checksums and system calls.
So the aim leaves room, and the disk (1.5 GB/s) is no limit.

## The limits, in the order found

All figures are from single runs on a machine that other builds kept full, whose disk stalled for 5 to 30 ms in most windows. Unless a row says otherwise, the receiver had four cores,
and its two sources shared four more under 10,000 operations a second. They held 8 million values of 32 bytes or 1.8 million of 1 KB, in 2,048 partitions.

| Limit | How it showed | Cure |
|---|---|---|
| Cold code | Full loops left the optimiser, at niceness 10, 5% of two cores | The compilers keep their priority until the first client comes |
| Each key was listed four times | By each source, and back to each peer | Three of those are comparisons of digests |
| Waiting entries were objects | The collector took 9%, and misses on them about as much | `PackedPage` |
| Digests missed the cache for each entry | 7 s of a 25 s rebuild | One pass, with 32 misses in flight. Then 3.3 s, mostly not for digests |
| A trip to a thread for each 128 KiB, and a call for each 64 | | Steps of 512 KiB, and shipments of 128 KiB or more |
| The sources' pace | They stood at their floor, since their clients were slow before the rebuild too | **Not cured.** See below |

| Build | Pace | Small keys a second, overall and at best | MB/s of 1 KB, overall and at best |
|---|---|---|---|
| Before | Adaptive | 71,000 (two cores, 4 million keys) | 30, 78 |
| With the first two cures | Unthrottled | About 320,000, and 565,000 | 141, 192 |
| The same | Adaptive | | About 36, 66 |
| With the first five | Unthrottled | 407,000, 686,000 | 169, 251 |
| The same, at 500 operations a second | Adaptive | 322,000, 704,000 | |

"Overall" runs from the first value until whole. The 1 KB rebuild took 11 s, and compilers still had a sixth of the cores in its second half. The cures were not measured one by one.
Later runs at 30,000 operations a second, while the host withheld up to four cores, gave 226,000 small keys a second adaptive and 304,000 unthrottled.

On a quiet machine, `bench rebuild` with 4 million values of 1 KB and the crowd's 95,000 operations a second ran once, at **90 MB/s**. Read p99 was 5.2 to 7.8 ms, so it missed the objective too.
The source that we looked at was holding copies back in 50 of 64 seconds. Of 100 reads, 14 were redirected after a replica declined them.

## Comparing instead of listing

A copy that has no cursor into a peer, but holds nearly the same, compares digests by ranges of keys, as the twice-daily rescan does. Its cursor then moves to the peer's head at the first range.
In a rebuild of 1.8 million keys the new node was listed 1.80 million, and each peer 62,000, routine repair included. Before, that was two listings and one each.

Digests are no use against a half-filled copy, so its peers leave it alone until it is whole. They don't if a purge waits for their pull, or if the third member is away.
So **a store with steady deletes still lists the new keys back.** We thought of letting the new copy leave out what came from the asker. That is sound only while the asker has lost nothing since,
and needs a mark on each entry, so it was not built.

## No packed way into the store

We expected to need a store that takes a packed page. But a packed put must still be found among the pending ones, or an older version could pass it in the log.
That makes a second write path. The profile blamed the objects that *waited*, not those that live for a commit. So each item is made just before `Ingest` sees it.

Keeping hashes beside the pending puts (4afa2141) left their search at 4% of the profile, and was taken back.

What remains is flat. For small keys: indexing 15%, the collector 9, admitting 9, encoding the log 6, prewriting files 6, flushing 6, unpacking 9, compilers 5.
The node writes 6.5 times its small data, since the log is prewritten, and runs and their reserve hold every key again.

## Moves

A move that would wait for one of its shard's 12 turns joins a convoy, and a node now takes 512 moves at a time, not 64. The gain depends on the share of the source's log that moves together.
These are counts from a real store, with `LayoutTrial` (858b42a4) at other shares and gaps of 8 KiB. Skewed and uniform overwrites gave the same.

| Share of a shard that moves | Reads for a 1 KB value | KB read |
|---|---|---|
| One partition of 512 | 0.99 | 1.6 |
| A twentieth, as for each receiver in `lost` | 0.77 | 2.2 |
| A tenth, whether 51 partitions of 512 or 1 of 10 | 0.59 | 2.7 |
| A quarter | 0.26 | 3.1 |
| All | 0.017 | 1.6 |

So moving a tenth of a 1 TB node reads 270 GB in 59 million reads. Cleaning that [groups by partition](convoy.md#options) took 0.62 reads and 1.5 KB for one partition at a time, and wrote no more.
It would spare bytes here, but hardly any reads. Grouping *all* values would make that move read 100 GB in order, at the price of writing everything once more.

**Streaming does nothing for `lost`.** We expected it to halve the time. But the peers' caches already give about half of those values, and a convoy passes them by.
With gaps of 16 KiB, sources on a small Slice read 17 MB/s to send 5, and met their floor in bytes where they had met it in reads. So gaps are now 8 KiB, and a convoy of moves
breaks up once fewer than half of its values were shipped. A source that caches over a fifth of its data declines it from the start.
By arithmetic, `lost` takes about 120,000 reads from each source, whose floor is 3,000 a second.
One convoy for all of a source's receivers would move a fifth of its log, and still need 35 s at the floor in bytes.

With three zones one node takes all that was lost, so more moves together. On a small Slice with tiny caches, one run each, copying 248 MiB then took 105,000 reads where it had taken 207,000.
It read 591 MB against 518, and took 22 s either way.

An empty move is about 120 messages: 68 for inquiries, 26 of news, and 24 to fence and list. That is a few seconds of CPU in all of `lost`, and the rules for who may vote rest on them. They were left alone.

## Purging behind a slow rebuild

At 150 KiB/s no tombstone was purged in 450 s. Purges wait for routine listings, and each of those queued behind eight shipments. They cost only CPU, and now pass slices that wait for bytes.
In the same test 992 of 1,000 tombstones were then gone after 241 s, when an unthrottled rebuild has lost all.

The copying then fell to a quarter of its pace. One leg took minutes, so its listings' era ended, and their values were refused on arrival. A leg is now sized to last 5 s at the last one's pace.
With that the copying kept its pace, and all 1,000 were gone after 241 s.

## What is left

- A source cuts its ceiling whenever its clients are slow, whatever the cause. Its floor was set when a value cost it 25 µs. A shipped one costs about 3.
- A large partition that moves alone has one fetch of 64 KiB under way at a time.

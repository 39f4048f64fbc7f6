# An update costs what it touches

**A large collection is kept in pages, but only each store knows that. To replication it is still one item.** An entry of the chain carries a patch, and every copy is whole. [The manual](../docs/internals/pages.md) has the rules, P1 to P5.

A `GEOADD` in a cell of 1,000 or of 10,000 now puts 1,900 bytes into the three logs. It was 164,000 and 1,620,000, and a `SET` of 1 KB puts 3,000.

## Against the targets

**The target for the log is met, and those for CPU and a hot key are not.** These are from one run of a few seconds each, on the quiet machine. It had three nodes of one shard, at 8602dde02, which has the scripts in `lab/`.

| Command | Keys | A second | p99, ms | CPU, µs | Log, bytes |
|---|---|---|---|---|---|
| `SET` of 1 KB | 5,000 | 43,166 | 8.0 | 61 | 3,011 |
| `INCR` | 5,000 | 25,019 | 16.0 | 118 | 19 |
| `GEOADD`, 1,000 members | 200 | 17,533 | 25.9 | 179 | 1,924 |
| The same, 100,000 | 4 | 23,968 | 13.9 | 103 | 1,744 |
| The same, a million | 1 | 27,017 | 11.6 | 82 | 1,889 |
| `ZADD`, 10,000 members | 1 | 28,261 | 11.6 | 72 | 1,718 |
| The same, pipelined | 1 | 63,680 | 36.7 | 33 | 1,374 |
| The 10 nearest of 1,000 | 200 | 39,684 | 11.3 | 78 | |

A ping into many cells costs 2.9 `SET`s, of which any change through the chain costs 1.9. The larger cells are probably cheaper only because fewer keys put more changes into each entry. The search among 100,000 printed no figure, and the cause is not known.

`bench rides` at 40,000 calls a second missed the objective: p99 was 95 ms for pings and 57 ms for searches while calm. Four pings failed as a node died and returned, and no answer was wrong.

## Why not pages as items of their own

The first design made each page a hidden item, which repair and moves would copy like any other. The chain's model still has that form, as rule S11. It lost by reasoning:

| Need | Pages as items | Pages inside one item |
|---|---|---|
| A replica has copied some pages of a version | It checks a sum over their versions, and abstains (S11) | Can't happen |
| `accept-loss` leaves only such a replica | The key is a mix of versions for good, unless copies bring whole entries (S13). That does not help once the two disks that had the entries are lost | The key has an older value or none, as promised |
| `SET`, `DEL` or expiry | Pages need tombstones or a proof, and a pull may bring them back | Each store removes its own |
| Scans, counts, digests, sifts and the feed | Each must skip pages | Unchanged |
| A replica missed some entries | It copies the pages that changed | It copies the collection, as 0.5.0 does |

The last row is the price. It is small up to 1 MiB.

**Logging only the edits,** about 60 bytes each, was the other candidate. But each replica must fold them in later, which reads the disk in the background. Until then each edit takes an index entry, and a cold read follows all of them. Pages need no background work, and a cold `HGET` is two reads at any size.

## What the model found

The chain's model has a mode in which entries bring patches (`PatchModelTest`). That was written just after the first working path, and not before it. It found nothing in 150,000 schedules. Each broken rule shows in 10,000:

| Broken rule | Failed schedules |
|---|---|
| P2: a patch goes on whatever is there | 37 wrong |
| P3: pages go when their value expires | 180 stuck |
| P4: a value that lost a page keeps its version | 139 wrong |

P3 was the surprise. With whole values, a renewal that was decided in time simply outranks a tombstone that the third replica made. With patches, that tombstone may by then have been copied to all three. The entry is decided, nobody has its base, and the slot stops for good.

## Smaller decisions

- **Each row keeps its rank,** at 8 bytes in a hash or set. Without it a large hash would list in another order than a small one, as in Redis, and hashes of up to 512 fields would have had to stay whole. With it the two forms answer alike to the byte, which is also how they are tested.
- **The root is an index entry without a value.** The count of pages is then known without the disk, so the head and the pages are read at one instant. It also outlives the head, for P3.
- **A page's key is the user's key and its number.** A hash of the key would be shorter for long keys, but a crafted collision would then mix two keys.
- **Commands that lack a page start again,** rather than wait in the middle. A verb names the pages that it is likely to need, so that is rare.
- **An order is never changed.** A reader of the durable version and a home that is two entries ahead share all its chunks but the touched ones.
- **A damaged value takes no patches.** Otherwise a hot key would always be newer than any copy that a peer could send, and would never heal.

## What it costs elsewhere

In microseconds on one shared core, for a geo cell:

| | 1,000 members | 30,000 |
|---|---|---|
| `GEOADD`, to its encoded patch | 2.3 | 2.5 |
| The 10 nearest, in pages and as one array | 11 and 10 | 20 and 15 |
| Making the order | 60 | 3,800 |
| Packing the pages into one array, by comparing rows | 210 to 430 | 22,000 |
| The same, sorting them as numbers (chosen) | 115 | 10,000 |
| Finding the pages that a script changed | 160 to 270 | 6,000 to 9,000 |

So whatever needs the whole value now costs a replica more CPU than it did: scripts, the feed, a Java `watch`, and every read by a client of 0.5.0.
An expired collection's space comes back with its tombstone's purge, and no longer at once.

## A checksum in place of trust in versions

The root's sum was first over the pages' sequence numbers, which only shows a page that a damaged disk has lost. A patch knew its base by the version alone, and a lagging replica asked for the pages with a later step.
But a loss can undo a change that one disk still holds. A whole value simply replaces such a stray at the key's next change. Newer pages alone would mix with it, and that replica would answer wrongly for good.
So the sum is now over the pages' bytes, and is the same on all replicas. A patch names its base's sum, and a partial copy must reach its source's. The hash takes the place of eight bytes that were zero.

## Where a ping's time goes

A profile of `GEOADD` in 200 cells, on three shared cores, is flat. No method has over 2.3% of the Java time.

| Part | Share |
|---|---|
| Storing the patch, on three replicas | 9.5%, of which checking its base is 3.3% |
| Running the command | 4.7% |
| Looking up the pages | About 2% |

The rest is what any change pays, since an entry held 1.05 pings. So the target of two `SET`s needs a cheaper chain. Pages that cost nothing would only just meet it.

## An independent try

A tester who wrote none of it found no wrong answer at 4f75a7577, on real processes, in one run each on busy cores.
It ran three checked storms (13,800 writes and 7,800 whole reads, on 14 to 14,000 members) through kills, stalls, snapshots, `accept-loss`, damage, a move and the upgrade.
It also took 2,000,000 members through a catch-up, a killed rebuild, a backup and a restore, and a collection past 1 MiB through a full disk and a standby.
It did not try splits, a full index, `import`, `export` or real power cuts, nor the later fix of shared reads.

## What is left

- `bench rides` has no three-key charge yet.
- The chain's model still has pages as items of their own (S11), which nothing now uses. Removing them shifts its seeds.
- A script could ask for pages as it runs, and so cost what it touches too.
- With a full index, a change that would page a collection, or split a page, is refused as a new key is.
- [Collections past 1 MiB](large-collections.md) have a list of their own.

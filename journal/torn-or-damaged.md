# Telling a torn write from damage

## The problem

After a crash the log may end in half a write, which must be dropped quietly. A flipped bit in an acknowledged write must never be dropped quietly. With one checksum for each record the two look the same whenever the damaged record is the last, and stores have lost data that way.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not, or why |
|---|---|
| A checksum per record; a bad one is damage if a good one follows | The last batch stays ambiguous, and a power cut followed by a flipped bit hits exactly that one |
| An empty batch soon after each burst, to vouch for the one before | A write and a sync more, and there is still a window |
| A checksum and a stamp in every 512-byte sector | A torn sector is old but sound, so it has the wrong stamp. A damaged one has the wrong checksum. It costs 2.3% of the bytes, and values must be copied out of their frames |

The same frame serves the log, the runs and the manifest, so there is one reader. CRC-32C was 1.1% of the CPU in the first profile under load. Prewritten space is framed too, so zeroed sectors count as damage.

## What recovery does with damage

The first thought was to skip a damaged stretch and keep the rest. That revives keys: the stretch may hold the tombstone, and the log after it says that the tombstone was purged.

- In the log, replay stops at the damage. That is a rollback, which the replicas already survive.
- In a run, the older entries of the partitions that the damaged block spans are discarded. Losing a whole small run therefore loses most of a shard, which is refetched. Safety was chosen over that traffic.
- Then one full run is written before the store opens. Otherwise a read error that passes would let the next opening see keys that this one didn't.

I/O errors on the manifests stop the node instead. Treating them as damage would delete a sound folder because of a loose cable.

## The one rewrite

A synced block is never rewritten, with one exception. After a failed sync and a restart, the page cache may return a batch that the disk never got, and a new sync succeeds without writing it. So recovery writes the last batch again with the same bytes, which no tear can harm.

## Do the tests notice?

Each rule was broken in turn, and `RandomFaultsTest`, `DamageTest` and `LsmStoreTest` were run.

| Broken rule | Caught by |
|---|---|
| The log isn't synced | 11 tests |
| A failed sync is acknowledged | `failedWritesAndSyncsOnlyDelayDurability` |
| The last batch isn't written again | 3 of the random tests |
| Cleaning's copies aren't synced | 6 tests |
| A segment is recycled before a removal is durable | `crashKeepsAPrefixThatHoldsEveryDurableChange` |
| A run counts before a removal is durable | 3 of the random tests |
| A segment is recycled under a read | 4 tests |
| Older entries are kept behind a lost run | Nothing at first. Now `aPurgedKeyStaysGoneWhicheverRunIsLost` |
| The sound manifest is overwritten first | Nothing at first. Now `theOnlySoundManifestIsNotTheOneThatAPowerCutCanTear` |

Jazzer found nothing in 722,000 inputs to the change decoder, or in 67,000 folders with forged checksums.

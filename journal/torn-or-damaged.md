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

## A garbled sector at the end of the log

A wrong checksum used to be damage wherever it was. One garbled sector in the free space after each of three logs, as a power cut can leave, therefore made three disks known bad and needed an operator.

An acknowledged batch has written every one of its sectors, and has at least two (eight on a real disk). So a sound sector with an old stamp inside the would-be batch proves that it was never acknowledged, whatever happened to its neighbours. In the middle of the log the batch numbers prove the same. One case needs care: a bad start of a later segment may have been the *replacement* of a batch whose sync failed, and then the numbers run on although changes are lost.

That left a last batch whose other sectors are all there, and a whole garbled block. An acknowledged batch that rotted looks exactly the same. [A commit mark](bugs/garbled-tail-counts-as-damage.md) now tells them apart, and the rule above serves where there is none.

## What recovery does with damage

The first design stopped the replay at damage, and discarded the older entries of every partition that a damaged block of a run spanned. The reason was that a skipped stretch may hold a tombstone, whose old value would come back. The price was that one bad sector in a small run cost most of a shard, and with two such disks those keys were gone for good. That breaks R11.

| Option | Why not, or why |
|---|---|
| Keep every intact item, with the partition's state from before the hole, so that it looks like a rollback | A flush leaves out entries that are replaced while it runs, so the state would have to be two runs old. Fences and floors would go back with it |
| Keep every intact item and the newest intact state; the replica sets the clean era to zero | Chosen. The replica did so already, and a copy that missed a purge is now checked key by key and not dropped |

One full run is then written before the store opens, so that a later opening finds the same contents and no damage.

## Read errors

Only the manifests were spared: four failed reads of anything else counted as damage, and recovery then rewrote the runs and deleted the originals. Checking for the error at each reader had already been forgotten three times (labels, runs, log), so the rule moved below them. While a store opens, a read either succeeds or ends the opening, and no recovery code ever sees an error. The cost is that a sector that never reads again keeps the node down until its disk is replaced, like any dead node.

The same audit found five more places that destroyed on an assumption:

- With both manifests lost, every data file was deleted. They now stay, since their store id is not the new one.
- A file of another store under a listed name was deleted when its segment was retired.
- A value that failed to read was forgotten if no peer had it, which made the disk known bad.
- A read that ended early inside a file was damage, and `EAGAIN` from the ring an error.
- Freeing a deleted file in steps emptied its hard links.

## The one rewrite

A synced block of batches is never rewritten, with one exception. After a failed sync and a restart, the page cache may return a batch that the disk never got, and a new sync succeeds without writing it. So recovery writes the last batch again with the same bytes, which no tear can harm.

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
| The sound manifest is overwritten first | Nothing at first. Now `theOnlySoundManifestIsNotTheOneThatAPowerCutCanTear` |

Jazzer found nothing in 722,000 inputs to the change decoder, or in 67,000 folders with forged checksums.

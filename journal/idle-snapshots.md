# A snapshot of an idle disk

## The problem

B is snapshotted, and nothing is written for a long time. C dies, and A and B take writes. A is wiped, and B is put back. All three served without those writes.
C's cursor into B moves only with B's log, so the snapshot looked like a power cut. `aSnapshotFromLongBeforeTheThirdLeftOnAnIdleShard` showed it, and so did real processes.

## The rule

Every 6 s a shard saves a higher count for its present opening, its *pulse*, and then shows it in its pongs. The same write saves the pulses that it has heard.
A standing carries, beside the cursor, the last pulse heard of the cursor's opening. A disk that lacks that pulse is an old copy.

The pulse only lengthens a cursor. So it needs no rules of its own about which disks count, or about evidence from before a catch-up: the cursor's rules decide.

| Option | Verdict |
|---|---|
| A record in each idle log, which cursors then pass | A listing and a saved state for each partition and peer, for ever. Not built |
| A record in the log, and one saved position for each peer | By reading: an idle log would grow, and be flushed each minute. Every 256 runs the whole index would be written again. A full disk would need blank files. Not built |
| The count in the commit mark | Needs no space, but a sector can't hold a hundred peers' counts. Not built |
| Counts kept by peer | The snapshot's first pong would replace the evidence against it. So they are kept by opening, while a cursor names it |
| **Counts in the manifest** | Built. It is overwritten in place, and has two copies |

The first draft saved the counts and never read them back. Sound disks then passed for old ones, and an older scenario showed it at once.

## Cost, and what is left

Two small writes and syncs for each shard every 6 s, whatever the number of partitions. A manifest has 25 bytes for each segment.
A snapshot from the last 12 s before C died can still be missed. Only [an operator for every such restart](bugs/snapshot-beside-a-lost-disk.md) closes that.

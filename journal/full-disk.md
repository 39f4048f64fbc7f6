# A disk that can't store

## Knowing it

R12 needs one signal. Counting errors would miss a hang, and timing each operation would blame the disk for a paused process. So the store asks one
question at each tick: has the write that was owed finished, and can the log be read? Four ticks of "no" are trouble, and four of "yes" end it. Errors in
the meantime only choose the name.

An idle store must know too, or a second node is called safe to stop. Options for its probe:

| Probe | Why not, or why |
|---|---|
| An empty batch | It fills segments and causes flushes for ever |
| Saving the manifest | It is large in a large store, and the worst file to tear |
| A file of its own | Making it fails on a full disk, which then looks like a failing one |
| Blank sectors where the next batch will go | Chosen. It tests what a commit needs, takes no space and leaves nothing to replay |

The first version counted every tick without a write as stalled, but probed only after a tick without a commit. A store that committed at every other tick
therefore never became well. Three seeds of about 40,000 found that.

## No free byte

Deletes need the log, each lone one a block of it. The log's files can be used again only after a flush, and a flush needed free space. The old cure deleted a
blank file to make some. That fails when whatever filled the disk is still writing, when a sibling shard is quicker, and when root has used the reserved blocks.

So on a full disk the store lives in the files that it owns:

- A run takes a blank file, by renaming it. A file that falls out of use is written out again as a blank one, also at a start.
- A small run in a whole file would use one up at each flush. So the next flush covers both intervals and frees the last one's file. The other option was
  several runs in a file, which needs a new format and lets the manifest grow.
- The last blank file is kept for a flush. Manifests are padded before they must grow.
- A flush waits until the removals that it shows are durable, and those may be waiting for a segment. So nothing is purged while the log has no spare.

Each of these was wrong at first, and was found by running it:

| Assumed | Found |
|---|---|
| A run is small beside a segment | On real nodes 1,024 partitions' states made runs of 370 to 500 KB against files of 256 KiB. Segments are now at least four times the states |
| A value that was accepted will find a file | A 4 MiB value stood at the head of the log, and every delete waited behind it. Such a value is now refused unless there is plenty of room |
| Two blank files are enough | Values that came before the store knew had filled both spares. It keeps three |

Three files proved too few: [the reserve](bugs/full-disk-stops-deletes.md) replaced them.

`FullDiskTest` deletes 6,000 keys one at a time, across restarts, while every freed byte is taken away. What is left: a large value from a peer that is
put in the half second before a full disk is noticed can still block the log until there is space. That shows as a failing disk.

## Descriptors

Each segment held two. One would only have moved the limit from 300 GB to 600, so descriptors are now a cache: a quarter of the process's limit for reading,
and 32 a shard for writing. A file with unsynced writes keeps its own, since a later one might not hear of a failed write-back. Past the limit a read
costs an `open` on a thread. That cost was not measured.

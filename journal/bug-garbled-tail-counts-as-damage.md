# A power cut that garbles the end of the log counts as damage (open)

**Found by** the simulator, which was then narrowed to avoid it.

**How it shows.** A power cut garbles a whole block past the end of the log, or one sector of a write that is otherwise complete. Nothing acknowledged is hit, but the disk counts as damaged. On one node that costs a rebuild. On two of a partition's nodes at once, the partition waits for `accept-loss`. No answer is wrong, and no write is lost.

**Cause.** An acknowledged last batch that rotted leaves the same bytes: see [torn-or-damaged.md](torn-or-damaged.md). So no change to recovery alone can be right.

**Cures that were weighed.** None was built.

| Cure | Why not |
|---|---|
| Take it for a torn write, since catch-up covers one old disk | Two rotten tails would then lose an acknowledged write in silence |
| A parity sector in each batch | It mends one sector, but not a garbled block, which is what a disk with 4 KiB sectors would leave |
| A second sync, or a second block, for each commit | It works, but doubles the cost of every small commit, and changes the log's format |

**What was done.** The simulator has these faults again, after any write and without mending. `FileFaults` deals them to one node at a time, which must need no operator. `BeyondTheModel` deals them to all nodes at once, which must refuse rather than guess. The narrow fault stays too, and must cost nothing.

**Tests.** `GarbledTailTest`, expected to fail.

## The argument, checked

An independent tester (a model) agreed that recovery alone can't cure it. A second sync or a second block for each batch would be safe, and its cost has not been measured.

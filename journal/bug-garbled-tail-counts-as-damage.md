# A power cut that garbles the end of the log counts as damage (open)

**Found by** the simulator, which was then narrowed to avoid it.

**How it shows.** A power cut garbles a whole block past the end of the log, or one sector of a write that is otherwise complete. Nothing acknowledged is hit, but the disk counts as damaged. On one node that costs a rebuild. On two of a partition's nodes at once, the partition waits for `accept-loss`. No answer is wrong, and no write is lost.

**Cause.** An acknowledged last batch that rotted leaves the same bytes: see [torn-or-damaged.md](torn-or-damaged.md). So no change to recovery alone can be right.

**Cures that were weighed.** The last was built: see below.

| Cure | Why not |
|---|---|
| Take it for a torn write, since catch-up covers one old disk | Two rotten tails would then lose an acknowledged write in silence |
| A parity sector in each batch | It mends one sector, but not a garbled block, which is what a disk with 4 KiB sectors would leave |
| A second sync, or a second block, for each commit | It works, but doubles the cost of every small commit, and changes the log's format |

**What was done.** The simulator has these faults again, after any write and without mending. `FileFaults` deals them to one node at a time, which must need no operator. `BeyondTheModel` deals them to all nodes at once, which must refuse rather than guess. The narrow fault stays too, and must cost nothing.

**Tests.** `GarbledTailTest`, expected to fail.

## The argument, checked

An independent tester (a model) agreed that recovery alone can't cure it.

## A commit mark, built and not kept

After each batch was synced, the segment's stamp and the batch's end were written behind the label and synced, and only then was the batch acknowledged. Recovery called anything bad before the mark damage, and anything past it torn. With a garbled mark, or an older format, it used the present rule.

It cured the bug. `GarbledTailTest` passed, a rotten last batch still counted as damage, and the simulator's seeds passed with unsynced sectors and a further block garbled on every node at once, unmended.

But it doubles a commit's time, and so halves how slow a disk may be. Two fault scenarios then failed under all five of their seeds:

| Scenario | Delay of each disk operation | Result |
|---|---|---|
| `aLoneRequestHasOneProposerHoweverSlowTheSyncs` | 40 ms | A lone conditional write ended `UNCERTAIN` |
| `aRebuiltCopyIsCalledWholeOnlyOnceAPowerCutWouldLeaveItSo` | 20 to 30 ms, on one node | A wiped node still waited for that one after two minutes |

Neither was traced further, and the cost on real disks was not measured. Writing the mark alongside the next batch would not be a cure, since one cut could garble both. What is left to try is to mend those two, or to write "unknown" into the mark while commits are slow, which keeps the bug on slow disks only.

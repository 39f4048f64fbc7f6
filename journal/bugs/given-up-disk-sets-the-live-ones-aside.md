# A disk that was given up set the live copies aside

**Found by** an independent tester (a model), on real processes of 0.5.0.

**How it showed.** The folders were copied, and the cluster then accepted a loss. All disks were given up, and it went on from the copies. One of the old disks came back. The two nodes that had never stopped set their copies aside, `status` asked to discard them, and every write since the restore was gone. If both losses had one mark, the returning disk was erased without a word instead.

**Cause.** Losses were ordered by a mark that starts from the map's count. The copies had forgotten the first loss, so the second got the same mark or a lower one.

**Fix.** [Histories that have parted](../../docs/internals/replica-states.md#histories-that-have-parted) are told apart by the stores' random openings, and no number orders them. The side that serves wins. The other keeps its items aside, and forgets its state.

## The other numbers that go back

| Number | Finding |
|---|---|
| Tenures and epochs | The same mistake. A disk that had missed the loss, but knew a later change of members, imposed those members. That now counts as a parting too |
| Generations of a role | The same mistake. Such a disk spread its gate, and turned the primary into a standby. No gate is now taken from a peer that has yet to hear of the last loss, and a copy that was left out forgets its own |
| Eras, ceilings, bids and terms | They leap by the mark, so the returning disk's may be higher. They are neither heeded nor kept |
| Node ids | They follow from the name, so a map that goes back gives no id to another node |
| Disk numbers | None recurs, but the returning map could list higher ones for the live nodes. They all exited, so no side was serving, which the new random seeds showed. A restored folder now takes a number above the count of seconds. If its clock is wrong, such a node still exits once, and its copy is kept |

The map had [two more gaps](given-up-disk-brings-back-its-map.md), and one is open.

## What lost

| Option | Why not |
|---|---|
| Unique marks | They show that two losses differ, but the higher would still win |
| A chain of digests | Members record one loss at the same time, each with its own positions and so its own digest. They would have seemed to part. Openings are shared, since each has pulled from the other |
| The later time wins | One wrong clock would lose the only good copy. The clocks can now only hold back a side that has more good disks, or choose between two sides that both serve |
| A whole copy never gives way | Built first. Two halves of a split cluster then both served for ever, which `twoSetsWhoseMapsLackEachOtherSettleOnOneWhenTheyMeet` showed |

## Cost

- After a loss, a partition's standings and saved state are 11 bytes longer, and up to about 320 after many.
- If no copy of either side is whole, and the good disks and the clocks don't agree on a winner, the partition waits for an operator. The marks used to decide that, rightly or not. They were right if the map had outlasted all three disks.
- A disk that has lost its partition's state to damage still goes by the bare mark in its manifest. So does a node of 0.5.0.

**Tests.** `PartedHistoryScenariosTest`, of whose first 55 runs 53 failed before, `AcceptedLossTest`, `aDiskThatWasGivenUpDoesNotBringBackItsRole`, the breaks in `sim/teeth/parted-histories.txt`, and one random seed in 11 (`Restoration`).

# An old copy of a disk brought back a failed write over a later conditional one

**Found by** a developer (a model), in seed 8202799 of the simulator with `--conditional`. An independent tester (a model) of the core showed both forms with a newcomer on real processes.

**How it showed.** A `SET` ends uncertain, stored on one node only. That node starts on an empty disk, as when its volume is not mounted, and is rebuilt. A conditional write of the key is acknowledged.
The old disk comes back, and repair spreads the failed value over the later write.

## Cause

A conditional write waits until an earlier [reservation](failed-write-outranks-later.md) is stored, or no member holds its value, which the rebuild makes true.
The result then ranks just above its base, and so below the failed write. Any other copy that still has that write could bring it back: an old disk, or a newcomer that copied it in time.

## Fix

Such a copy is marked as old. Nobody takes from it until it has dropped every version that its peers have not reached. It does so only on the word of two good disks or a sealed one,
which hold every acknowledged write. After an accepted loss it keeps them. A copy is marked in three cases:

- Its node has taken a fence that the disk never saw. The holders count each other's fences, and save the count before that node votes.
- It is a newcomer that is still copying, and a member has restarted.
- It is left from an earlier time in the partition, and is used for a new move.

A newcomer that has caught up is not marked, or one lost disk during the handover would leave two bad ones. Instead, a member that restarts during a handover takes every key for reserved until the handover is over.

An independent tester (a model) of this fix found that a node which runs empty without ever fencing still ended reservations, and its real disk then returned unmarked.
Such a disk's listing now proves nothing, and nor does that of one which has yet to be sifted. A replica that restarts beside either takes every key for reserved, until it has pulled from it properly.

An item that is on its way between replicas is such a copy too. It is not stored if a fence has been taken since it was read. That form is known only by reading, so its scenario checks the rule and not the harm.

## What lost

| Option | Why not |
|---|---|
| Go by the peers' cursors, which show most old disks | Tried. A conditional write can be acknowledged before anyone has pulled from the rebuilt disk. One scenario in five showed it |
| Start the count of fences from the time, so that it outlasts the loss of every disk | Tried. After a fast clock, a lost disk that turned up made sound ones seem old (seeds 9304957 and 9306410). Counts from before an accepted loss are now dropped |
| Drop only versions below the `lapsed` counter | Reservations also end by a restart, and with a seal |
| Store the base again above the failed version | It races with conditional writes on that base, and nobody knows the version after a restart |

## Tests

`LapsedWriteScenariosTest`. The breaks are in `sim/teeth/reservations.txt`.

`anOldDiskKeepsAKeyThatIsBelowTheFloorButAboveEveryPurge` demanded that just such a write stays. It now reaches the same rule of sifting as a damaged disk does, with the same assertion.

## Cost

An old disk compares all its keys with its peers', where it used to ask only for what changed. So does a newcomer after each restart of a member.
After a restart during a handover, conditional writes of that partition are refused until a moment after it ends. After one beside a bad disk, they are until that has fenced and sifted, or is replaced. Eight more bytes for each holder in a partition's state and messages.

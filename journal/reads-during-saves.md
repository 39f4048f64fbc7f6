# Reads while a partition's state is being saved

## The problem

No vote left a replica while a change of its partition's state was unsaved. Moves, seals, starts, eras and ceilings are all such changes, and they come for hundreds of partitions at once.
On 0.3.0, held reads were 39 to 50% of the slow reads' time in the second of a removal. A disk stall of 1.1 s during a rolling restart failed 3,797 reads.

## Options

| Option | Verdict |
|---|---|
| Decline at once | All three replicas save the same change at about the same time, so the read has nowhere to go |
| Answer under the unsaved stamp | The throwaway that showed the gain. It has no argument for a new epoch or a newly whole replica. And a replica that makes a fence tells nobody until it is saved, so its votes would combine with none |
| Answer under the last saved stamp | Safe. But of the last two replicas, one may have saved a new fence while the other's disk stalls |
| **That, but show at once a fence that a peer has saved** | Built, in `ReadStamp` |

## Why it is safe

**The saved stamp.** Until the save ends, no standing, acknowledgement or reservation shows the change. So the other nodes and all writers see just what they would if the message that caused it were still in the network, and the replica would then have voted under that stamp.
A change that takes its vote away still takes effect at once. One that gives it a vote, such as a promotion, does not: it abstains until that is saved.

**A peer's fence.** A fence keeps a vote from before a disk's loss from combining with one from after that disk's catch-up. That needs each start to take a fence above all under which the node has voted, and its sources to move to it before they are pulled.
The first never rested on the node's own disk, which may be empty. It rests on the peers' saved fences, and this fence is one of those. The second still holds, since a listing waits for the save. A read stores nothing, so a crash that loses the fence takes nothing back.

A replica says that it is sealed only if it was under the saved state, still is, and has not shown another fence.

Writes, conditional writes' first reads and `FLUSHDB`'s listing still wait. They show reservations, which a new fence lets others forget.

## What still waits for a sync

- A read of a key that is due to expire, or whose two replicas disagree while the third is away.
- With one member away, a read whose two replicas are in different epochs, until the slower has saved the new one.

## Tests

`StalledSaveScenariosTest` hangs the disks through a move's start, a raised ceiling and a seal. The breaks are in `sim/teeth/stalled-saves.txt`. The gain in a real rebuild's tail was not measured by itself.

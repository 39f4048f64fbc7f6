# Keeping the best of what remains

## The problem

With all three logs damaged, `status` showed 1,000 keys on every node, and after `accept-loss` there were none. Damage sets a copy's clean era to zero, since a lost tombstone may
uncover an old value. That reads as a missed purge, and R8 discarded such a copy as soon as it had fenced. Once the loss was accepted, all three could fence.

The simulator had passed, for two reasons. Beyond the fault model it only emptied disks, so there was never a bad copy worth keeping. And after `accept-loss` it excused every key.

## Options

| Option | Verdict |
|---|---|
| Trust the clean era after damage | Cures this case only. An old disk that is the last one left is still discarded. And it holds only if the engine throws away all that follows the damage |
| Discard if a good copy remains, and else keep all | A good copy can be an hour behind, if it was down. The damaged disk's hour of writes is then thrown away |
| Drop the entries at or below the floor, and keep the rest | Needs no message, and keeps that hour. But it still destroys before it has fetched, and one bad sector refetches nearly all of a shard |
| Mark the local entries that a peer's full listing names, and sweep | No new message, but a set as large as the partition, for twelve partitions at once |
| **Sift:** ask the peers for their versions of our entries, a page at a time | Built. One new call, and no state but a place in the scan |

## The rule

Only an entry that a purged tombstone covered has to go. An entry stays if its counter is above the floor, or if a clean peer holds the key at the same or an older version, since that peer
would have had the tombstone. Any other entry goes, but only if a good copy answered. It goes too if the peer has a newer version: that may be a tombstone that is purged before we pull it.
With no good copy, which needs an operator's word, all stays.

This changes R8's "discarded and rebuilt". It is as safe: what stays is covered by no purged tombstone, and the copy is known bad, with no cursors, until it has pulled everything.
In `aDiskThatMissedAPurgeFetchesOnlyWhatItLacks` the old disk fetches 1 of its 21 keys, where it fetched all.

One window is left. With a good copy and a damaged one, a write that the good copy had not yet pulled is dropped if a purge raised the floor past it in those few seconds.

## Three more ways to lose the last copy

The first guess was that the discard was the whole fault. Reading on found these, and the first two have a scenario each.

- **An empty disk overtakes the damaged one.** A copy that missed a purge counted as empty. So an emptied node could finish first, be good, and tell the damaged one that all its keys were deleted.
  A pull from an accepted node now waits until that node has sifted.
- **A named node is silent for a moment.** Its peers went on without it, to the same end, and the command removed it for good on one missed reply. Now only a removed node is given up, and the command refuses.
- **A value can't be read for a moment.** A pull from an accepted node skipped it and moved its cursor, so only the rescan would find it, up to 18 hours later. The cursor now stays.

## What the simulator checks now

A tenth of the seeds also damage runs on any number of nodes. When the operator accepts a loss, `Remains` notes every entry on every disk, and afterwards each must be there, or be replaced, or be one
that the rule drops.

It catches the first bug within 700 seeds.

## Copies outside the members

With forked maps the check found two more lost keys. In membership seed 3638427 at 378d29c a former member had kept the only intact copy, and dropped it once the three members were whole without it.
In 5583125 at a782a6e only one side of a fork had removed A, whose damaged disk had the last copy of a write. The command counted that disk, B gave it up, and A stopped when the maps merged.
The first response, 7924778 and 8619194, narrowed the check and stated a limit. That left R11 broken.

| Option | Verdict |
|---|---|
| Refuse the command during a fork | Corrects the printed cost, and saves no key |
| A leaver pushes what the members lack before it drops its copy | Needs no operator, and covers a leaver that was down. But keys would turn up in a partition that has been serving without them, and every ordinary move would pay for a comparison |
| Copy the kept disk into a member, and sift the mixture | Reuses `Sift`. But the member's own clean entries become doubtful, and some that may stay would go |
| The replicas find the keepers themselves | A wiped replica knows nobody, and they can't tell how long to wait for a silent node |
| **The command asks every node what it has, and names those nodes in its order** | Built: `Loss`, `Salvage`. The cost and the order come from one list, so what is counted is used |

I had assumed that pulling from a non-member needs a fence and a sift of its own. It needs neither. Such a copy gives no promise, so it is only a bag of items, and the taker can apply the sift's rule
alone: once it has pulled the members, it holds their items and their floor. With a good copy among them it skips a key that it lacks and that is at or below the floor. Without one it takes all.
The kept copy's own eras are ignored, since after three wipes the members count eras from zero again.

A removed node used to stop as soon as it heard. It now closes its replicas, and stays while a partition of which it has a copy lacks two whole members (`Retirement`). One that has
stopped can be started again for the purpose. A keeper that falls silent is never given up by a timer: the partition asks for the command again, which prints the new cost.

The simulator again accepts losses during forks, and `Remains` counts every running node. In 1,500 membership seeds from 3,000,000, four had values that no member held, and all were kept.

One limit is left. A former member that is down when the command runs is named in the cost, and drops its copy if it returns after the members are whole.

## An acceptance reaches every partition

The command's names go to every replica that is catching up. One that was rebuilding an unnamed disk then skipped any value that a named source could not read, and answered
"absent" for a write that only those two had. The operator had given up one of those disks, not both. It was found by reading, and `aWriteOfTwoDisksIsNotGivenUpWhenOnlyOneIsNamed`
reproduced it. A bad disk now skips a value only if it is named too.

## Counters that went with an index file

A tester (a model) lost 43 counters to an `accept-loss` after deleting a node's newest run. In three runs like it, with 400 counters, 141 to 260 were lost, and the sift dropped none. The damaged node's count of values shows that it lacked them before the command.
Most were indexed in the deleted run. By reading, the rest are values that cleaning had moved: the move was in that run, and the old segment was gone. Recovery does not search the log before its checkpoint for them.

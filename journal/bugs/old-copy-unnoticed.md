# An old copy beside a wiped disk went unnoticed

*[Old copies](../old-copies.md) supersedes what it says of snapshots from under a seal.*

**Found by** the developers, as stated limits. An independent tester (a model) of suspected losses showed the first on real processes.

**How it showed.** With one node down, a second was wiped and the third put back to a copy of its folder. `status` was healthy with no operator. All 200 writes since the copy
were lost, and 200 deleted keys were back. In a second history, former members serve old values once one is wiped and another put back ([rival-members.md](../rival-members.md)).

**Cause.** Only a peer's cursor showed that a disk was old, and the only peer with that cursor was the wiped one.

## Checking "no fix is possible"

A developer (a model) who wrote neither argument checked both. Each shows a second history with one lost disk, in which the nodes must serve, and which they can't tell from the bad one.
That is sound if the disks are equal. But they are equal only in the bytes of their files, unless the whole volume is put back.

| What could tell | Verdict |
|---|---|
| **A file's time of creation** | Built. `cp`, `tar` and `rsync` can't set it, and a restart, rename, remount or `chown` leaves it alone |
| Its inode number | Reused after a delete, and some file systems renumber at each mount |
| Its time of last status change | Also shows a file that is overwritten in place. But a `chown -R` at each start, as Kubernetes may do, would make every power cut need an operator |
| The device's id | Changes with plain reboots |
| No mark of an orderly stop | A power cut leaves none either |
| Other nodes, or the map, remember each log's position | Three nodes have no other, and the control folders go back with the data. With more it shortens the window, and only a third sync in every write closes it |
| Clients remember versions | Not across their own restarts, and a new client has seen nothing |
| An operator for every wiped disk beside a restart | Closes it, and ends the promise that one lost disk heals by itself |

**Fix.** Each shard's folder has a file, `origin`, that holds its own time of creation. If the two differ at a start, every replica of the node saves that it is known bad, and only then is the
file made anew. One such node catches up by itself. Beside another lost disk it waits for `accept-loss`.

**Tests.** `OldCopyScenariosTest`, `oldMembersWaitIfNoMapShowsTheHandoverButTheRollbackWasByCopyingFiles` and `OriginTest`, with a break in `sim/teeth/losses.txt`.

**Cost.** A node on a copied folder votes last, not first. To move two or more nodes at once by copying, [delete `origin` in the copies](moved-cluster-has-no-way-out.md).

## Still open

Each has a test that is expected to fail.

**Snapshots of a volume** keep times of creation. So does a restore into the existing files of a backup [taken since the node last started](rsync-restore-unnoticed.md), and some file systems have no such time. For these the arguments hold:
`aSnapshotOfAVolumeBesideAWipedDisk` and `oldMembersIfNoMapShowsTheHandoverAndTheRollbackWasBySnapshot`.

**`node remove` and `accept-loss` on one side of a split**, while the other serves, make two clusters (`aSideOfASplitThatRemovesTheOtherAndAcceptsTheLoss`). To that side, a split looks just like nodes that have burnt.

| What a node could demand before it believes a removal | Verdict |
|---|---|
| The removed node's own word, or a majority of the old nodes | A cluster that has really lost most of its nodes could never serve again |
| That a second member's map agrees | Both are on one side, with one map |
| That the node has been silent for long | It has, in a split |
| That it does not answer now | Helps only where a wrong map removes a node that is in reach. That counts as one lost disk, and so needs a second fault to do harm |

A removal alone never lets a minority of a partition's members serve: that takes `accept-loss`, with an operator's false word. One thing did improve. When the sides meet, members that give way to an accepted loss
now [set their copies aside](former-member-erases-last-copy.md), where they erased them.

## A further check

Another developer (a model), who wrote none of these arguments, tried to break each. They hold, except for restores that make new files, which are [now noticed](rsync-restore-unnoticed.md).
In each row the nodes named first have the same disks, clocks and messages in both histories, so they act alike.

| Who can't tell | Where they must serve | Where that is wrong | What refusing would give up |
|---|---|---|---|
| A, B and C | A is cut off. B loses power at time t. C is wiped, and B starts | A is cut off. B's volume is snapshotted at t, and B and C take writes. C is wiped, and B starts from the snapshot | That one lost disk heals by itself, whenever another member has restarted |
| Former members, and a client | [History 1](../rival-members.md#no-design-cures-the-rest), with one wiped disk | History 2, with a handover that no disk in reach remembers | The same |
| A and B | C is dead | C is cut off, and its operator has removed them and accepted the loss | That two of three nodes serve |
| C | A and B have burnt, and its operator says so | They are cut off, and its operator says the same | Any way on after two nodes are lost |

The last two rows are one split, so one of its sides would have to give up its row. A lease from most of the cluster would stop a small side of a large cluster, but then requests would wait for the map's quorum, and three nodes would gain nothing.

A wrong map's word for a removal was followed through `Fencing`, `Seal` and `Succession`. A node that believes it still needs the other member for every fence, and that fence shuts out the removed node's votes.
It only does without that node's disk, as if it were lost. So a write is lost only if a second disk is, and two such removals wait for an operator.

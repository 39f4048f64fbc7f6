# Old copies: snapshots, restores and moved folders

A replica that starts from an old copy of its disk is harmless alone, since it pulls from both peers. Beside a second lost disk, writes are gone. They can't be brought back, so the aim is to notice, and to refuse until an operator accepts the loss.

## The problems

| Problem | How we knew |
|---|---|
| With C left out, A is wiped and B is put back to a snapshot. All three serve, without the writes since the snapshot | `aSnapshotOfAVolumeBesideAWipedDisk` was expected to fail |
| A clock that is set back makes sound folders count as copies, since `RestoredFiles` ordered files' times | A review dated the last writes back 60 s on three nodes, and every partition refused |
| After a move by copying, originals that start again form a second cluster | [Its page](bugs/moved-cluster-originals-serve.md) |

## A saved seal is not trusted beside a lost disk

[The earlier argument](bugs/old-copy-unnoticed.md) was that a snapshot equals a power cut, and that refusing both gives up healing "whenever another member has restarted". The second half was too wide.
With three members in use, the third's cursor shows a rollback. Only while one is left out is the partner the sole witness, and the snapshot itself shows that one was left out.

**The rule.** A replica that starts with a fence that excludes a member is *unconfirmed* until it has caught up. If its partner's disk is lost meanwhile, it counts as lost too, until `accept-loss` names it (`Recovery.mayBeSnapshot`).

| Option | Verdict |
|---|---|
| Go by the seal alone | Writes bypass the third from the exclusion on, before the seal is complete or while it is in escrow. So the fence decides |
| Keep the doubt only while the fence excludes | The third's return opens a new term, even if the snapshot has heard nothing from its partner. So the doubt is saved |
| Doubt it beside any lost disk | A pair that loses power after the third has burnt would need an operator, though each checks the other. So only the partner's loss counts |
| Mark the disk bad on seeing an empty partner | Needs no field in the standing. But a late message, or a volume that was only not mounted, would then cost a sound disk for good |
| End the doubt at the partner's first answer | Its cursor is some seconds old. Waiting for the catch-up closes that gap, and is seldom longer |
| Treat the operator's word as a full loss, and set aside copies that took no part | At first rejected, since the usual case is a power cut and a dead disk, in which nothing is lost. That left a hole, and it is [now built](accepting-a-snapshot.md) |
| Have other nodes remember each log's position | Catches more in a large cluster, and nothing with three nodes. Not built |

**The price.** If one node is away, a second restarts, and the third's disk is lost before the second has caught up, the partition waits for an operator. It used to heal by itself. In the simulator's storms, 51 of 600 seeds needed an operator after one lost disk, for this or for a pair's purge, and none of them lost a write. Seven older scenarios now need the operator's word, and still excuse no loss. `status` says that nothing is lost unless a snapshot was put back.

## Restores, without a clock

*[One rule for restored files](restored-files.md) replaces the ledger, and the renewal of `origin` each minute.*

The review proposed to delete `RestoredFiles` outright. That would have missed what it was built for: a backup from since the last start, put back by `rsync`, which leaves `origin` alone.

| Option | Verdict |
|---|---|
| Per file, "created after its last change" | Still orders two readings of the clock |
| Inode numbers | Some file systems renumber at each mount |
| An extended attribute on each file | Needs support for them, and a write on the engine's path for each new file |
| Each file's time of creation in the manifest | Exact, but the engine and its simulated disk would have to know of such times |
| **A ledger of each file's time of creation,** kept by a thread of its own | Built. Times are only compared for equality. It is appended to when the folder has changed, at most once a second, and never synced |
| **Renewing `origin` each minute** | Built, for two syncs a shard each minute. A backup older than that now shows even if it is written into the existing files, which was an open bug |

A first draft kept the ledger across starts. An opening may reuse the name of a file that a crash left unlisted, so the ledger is now deleted before the store opens.

**Two cases that 0.3.0 noticed are no longer noticed by the files.** Neither has a sign but the order of two times. Both are [noticed again](bugs/restores-in-place.md) since 0.5.0.

- A restore made before this release has ever run on the folder, of a backup that leaves `origin` as it is or has none. The upgrade asks for a healthy `status` first, so the old release has judged the folder. A folder from before the upgrade that is put back after it is still noticed: by `origin`, or by the fences that its peers have counted since.
- A restore that changes only a file which appeared in the last second before a crash, or whose line a power cut took from the ledger.

A tester put back a backup of 0.3.0 with `rsync --delete`, but for `origin`. That removed the ledger and the spare map, so the node kept its disk number and leased two removed nodes, which lost a write.
`origin` now also says that the store has been upgraded (`soIsABackupFromBeforeLedgersThatLeavesOnlyTheOrigin`). A whole folder from a release that had no `origin` still looks like one that was never upgraded, and counts as a snapshot.

## Moved folders

"Nothing on the originals' disks has changed" was true only because the procedure changed nothing. `node hand-over` now marks the folder before it is copied, and `node adopt` clears the mark on one copy. It needs no message, and a trial copy of a cluster is still possible, with `--force`.
Adopting a marked copy does not vouch for an earlier doubt: only `--force` on an unmarked one does.

## What no store can cure

In each row the nodes have the same disks, clocks and messages in both histories, so any protocol acts alike in both.

| They must serve after | Which equals | Refusing both would give up |
|---|---|---|
| C dies at time t. B loses power at t, before it has left C out, and A's disk dies. All return | B is snapshotted at t, and C dies. A and B take writes. A is wiped, and B is put back | Healing by itself when a power cut kills one disk |
| A power cut of all running replicas at t | All of them put back to snapshots from t | Serving after a power cut |
| A restart of the whole cluster | Originals that were copied without a hand-over, or two adopted copies of each | Serving after a restart |

Since 0.5.0 the store [refuses both histories of the first row](bugs/snapshot-beside-a-lost-disk.md).
That row covers any snapshot that is later than what C last saved of B's log, and earlier than B's leaving C out. On a shard that takes writes, by the default intervals, that is the seconds around C's departure.
On an idle one it used to reach back to the last write. [Pulses](idle-snapshots.md) cured that.
A store with a witness outside these nodes could narrow the first two rows. None can close them, short of a write to that witness in every write, which makes it a replica.

# A disk that was given up brought back its map (partly open)

**Found by** an independent tester (a model), on real processes, as two gaps in [an earlier fix](given-up-disk-sets-the-live-ones-aside.md). That fix tells parted histories apart in the replicas. Maps that have parted are still ordered by their versions, and the returning one may be higher.

## It ended nodes that had gone on from empty folders: fixed

**How it showed.** The cluster went on from one restored folder and two empty ones. A disk that was given up came back, and both serving nodes exited. No write was lost.

**Cause.** The returning map listed higher disk numbers for them. Only a restored folder took a number above the count of seconds. An empty one counted on from the restored map's.

**Fix.** Every replacement takes such a number, in `OwnDisk`.

**Cost.** The disks that were given up now have such numbers too. So a node still exits once if its clock at the restore is behind what it showed at an earlier replacement.

**Test.** `aReturningMapEndsNoNodeThatWentOnFromAnEmptyFolder` in `PartedHistoryScenariosTest`, and a break in `sim/teeth/parted-histories.txt`. A first scenario, which replaced one disk at a time before the restore, did not show the bug. This one replaces two at once, as the tester did.

## It removes live nodes: open

**How it shows.** Two of three nodes are removed. All disks are then given up, and the cluster goes on from older folders by `node adopt --force`. One of the disks comes back, and the two serving nodes are removed for good. `status` asks to start the nodes that had replaced them. If they are started, the cluster is healthy with the values that were given up, and **every write since the restore is lost**. The tester saw the removal in three runs of three, and not when the restore went by `accept-loss --force`. The simulator shows it there too, if the history that was given up had forced more losses.

**Cause.** The returning map has the higher version, so the nodes follow it, and a removal is final. `accept-loss` starts a new lineage (R13) only if it needs its `--force` to settle the map. `node adopt --force` never does. And the new lineage is just one above the restored map's, which the returning one may have reached or passed.

**The cure to try.** Let every restore start a new lineage, as `MapRebuild.inNewLineage` does. `standby open` ends both kinds of restore, so it could do that before it opens the gate. Three things need care:

- One more than the restored map's lineage is not enough. It would even spread the bug, since a history that is later given up would raise its lineage more often. It needs a leap by the clock, which 13 bits can hardly hold, or a random name that tells maps apart as openings do for replicas.
- `Clearance` takes a new lineage as an operator's word that the given-up disks are off, and stops waiting for their leases.
- A node of 0.5.0 must be able to follow it.

**Tests.** `aReturningMapRemovesNoLiveNode` and `aReturningMapOfAHigherLineageRemovesNoLiveNode` in `PartedHistoryScenariosTest` are expected to fail. They show the removal, and not the loss that follows.

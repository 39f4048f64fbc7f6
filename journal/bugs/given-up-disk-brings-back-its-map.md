# A disk that was given up brought back its map

**Found by** an independent tester (a model), on real processes, as two gaps in [an earlier fix](given-up-disk-sets-the-live-ones-aside.md). That fix tells parted histories apart in the replicas. Maps that had parted were still ordered by their versions, and the returning one may be higher.

## It ended nodes that had gone on from empty folders

**How it showed.** The cluster went on from one restored folder and two empty ones. A disk that was given up came back, and both serving nodes exited. No write was lost.

**Cause.** The returning map listed higher disk numbers for them. Only a restored folder took a number above the count of seconds. An empty one counted on from the restored map's.

**Fix.** Every replacement takes such a number, in `OwnDisk`. The fix below did not make that needless: a returning replica that had no loss of its own also shows its peers' later disks.

**Cost.** The disks that were given up now have such numbers too. So a node can still exit once, if its clock at the restore is behind what it showed at an earlier replacement.

**Tests.** `aReturningMapEndsNoNodeThatWentOnFromAnEmptyFolder` and `aReturningCopyEndsNoNodeThatWentOnFromAnEmptyFolder` in `PartedHistoryScenariosTest`. A first scenario, which replaced one disk at a time before the restore, did not show the bug. The first of these replaces two at once, as the tester did.

## It removed live nodes

**How it showed.** Two of three nodes were removed. All disks were then given up, and the cluster went on from older folders. One of the disks came back, and the two serving nodes were removed for good. `status` asked to start the nodes that had replaced them. With those, the cluster was healthy with the values that were given up, and **every write since the restore was lost**.

**Cause.** The returning map had the higher version, so the nodes followed it, and a removal is final. `node adopt --force` started no new lineage (R13). `accept-loss --force` started one just above the restored map's, which the returning one may have passed.

**Fix.** [Each restore starts a branch](../../docs/internals/map.md#maps-that-have-parted) with a random name, and no version orders two maps that have parted. `MapHistory` says when they have, and `PartedMaps` says which node gives way. The leader starts the branch, so no command changed.

Three more ways in were found while reading the code, and are closed by the same rule:

| Way in | Now |
|---|---|
| A rebuild merged the removals of every map of its lineage, even of a lower one | It takes members only from its own branch |
| A node that had joined after the copies were made was taken for forgotten, and listed again with a vote | It ends. Its map may be the lower, so it is known by a later branch's lack of it |
| `status` followed the highest map among the seeds | It follows the history that most seeds share, names the others, and then advises no start, removal or `accept-loss` |

A new tester (a model) then broke that fix on real processes. After a power cut, three disks that were given up started first. Their map had two more nodes and removed nobody, so both live nodes took it, and set their writes aside.
A node now takes an earlier map only if it has the same nodes, addresses and holders. Never taking one was tried first, but a lone disk then stays apart if the clocks were wrong at the restore. The two scenarios `liveNodesThatStartLastKeepTheirMap...` show it.

### What lost

Only the last two were built.

| Option | Why not |
|---|---|
| A lineage that leaps by the clock | 13 bits can't hold a time, one wrong clock would remove the live nodes, and `Clearance` takes a lineage for an operator's word |
| `standby open` starts the branch | It would be a further step that can be killed or skipped. The leader already sees both kinds of restore before any write |
| A branch whenever most disks are new | It comes too early. Copies that start before the nodes with the real disks would shut those out, though nobody has accepted a loss |
| The side with a lease wins | After a power cut, the disks that were given up may be the first to have one |
| A node that the winning map lacks joins again | The cluster would move its data to machines that were meant to be off |
| A node without a lease takes any later map that removes nobody | A step of the clock ends a lease for a moment, and both live nodes gave way to one disk. `thoseThatServeWinThoughTheirLossSeemsEarlier` showed it. A process that has had a lease now waits for the other side to have one |
| `status` settles on two seeds of three | One of each history was a tie, which a wrong clock decided. It then asked to start the disks that were given up |

### Cost, and what is left

- A map's header grows by about 35 bytes with each accepted loss, up to eight. Roll calls and reports carry the list.
- A node that learns of the other history only after its stores have opened exits once, to start under a map that may be lower than its own.
- A node that a rebuilt map had forgotten, and that was away during an accepted loss, no longer joins again by itself. If it runs and has copies, `accept-loss` refuses until it has. The first build lacked that, and `aSeedThatTheMapHasForgottenGivesItsCopy` failed.
- Disks that are most of their own map serve until they meet a live node that has a lease. They can't tell that from a restart.
- If the clocks were wrong at the restore, and the live nodes have restarted since, such a majority wins. Nothing is erased then. The replicas have the same limit.
- A node of 0.5.0 keeps the branches in its map, but goes by versions, and as leader starts none.

**Tests.** `aReturningMapRemovesNoLiveNode`, `aReturningMapOfAHigherLineageRemovesNoLiveNode` and the eight scenarios after them in `PartedHistoryScenariosTest`, `RestoredElsewhereTest`, `MapHistoryTest`, `PartedMapsTest`, and the breaks in `sim/teeth/parted-histories.txt`.

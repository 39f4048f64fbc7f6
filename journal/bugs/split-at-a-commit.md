# A minority could commit its own majority

**Found by** a developer, by reading. `SplitAtACommitTest` then showed all three cases in the simulator.

**How it showed.** A minority that had the Raft seats still had a lease 125 s after a split. The others' map did not show that it could have one, so they could have given it up without force while it served.

**Cause.** The leader changes the electorate once most nodes have answered. But they saved nothing of the change, so a split just after their answers left them unaware of it.

**Fix.** No change adds to a majority until most nodes have saved word of it.

| Change | Now |
|---|---|
| A replaced disk gets its number | It first asks for the number just below its own, which no process ever uses, and which gives the old disk up. The leader grants the real one on answers from nodes that have saved the first |
| A node changes its zone | The map marks the zone as new, and only a plain majority counts until most nodes have saved it. The leader then takes the mark away |
| A newcomer gets its number | A node that can't write its control file no longer confirms it |

A joint majority of the old and the new electorate was the other design. It needs a second count in every tally, and so a new cluster version.

**Tests.** `SplitAtACommitTest`, with breaks in `sim/teeth/leases.txt`.

**Cost.** A replaced disk starts one roll call later. A zone changes only while most nodes run, whatever their weight.
A cluster can't grow while half of its control folders refuse writes. A full disk does that only on a file system that copies on write, since `node` now has a reserve, as `raft` has. It can grow by 8 KiB, and is twice as long. A reserve as large as that of `raft` ran the simulator out of heap. Without any, `aNodeJoinsThoughTheOthersHaveNoRoomForTheirControlFiles` failed. A leader of 0.4.0 follows its old rules.

## The spare map

A node that had saved the change in its control folder confirmed it, even if its disk refused the spare map. That was allowed because a new node may be the cure for full disks. If the control folder was then put back to an old copy, the node had forgotten the change.
A full disk also kept a removal from being settled, so `accept-loss` needed `--force`.

**Fix.** The spare has the same reserve as `node`, and the leader demands both files.

**Tests.** `norIfTheyCannotSaveItInTheirSpareMaps`, and `FullClusterTest.aRemovalIsSettledThoughNobodyHasRoomForTheMap`.

**Cost.** The file is twice as long, and 16 KiB more. No disk gets a number while half of the nodes can't write to their first shard's folder. A full disk does that only if it copies on write, or has had no free block since 0.4.0 ran on it.

# Three limits that were known by reading or by simulation

**Found by** the developers, in reviews and sweeps. A developer (a model) tried to show each.

| Limit | Shown by | Why it stays |
|---|---|---|
| After a pair has purged, the third is known bad as it returns. If one of the pair was lost just then, the partition needed `accept-loss` | `ifOneOfThePairIsLostAsTheThirdReturnsTheOtherIsEnough` | It has since been [fixed](death-as-the-third-returns.md). The same wait after a pledge in flight across a rollback was not scripted |
| A node whose `index` is much smaller than its peers' never becomes whole | `keysAreAdmittedThatTheThirdCopyHasNoRoomFor`, expected to fail | It has no memory for the keys, and `status` says so. To refuse them on its account would make a full node worse for the cluster than a dead one. `itIsNoWorseThanADeadNode` restarts each of the others beside it |
| Old control folders splice the map's log, and an exception in MicroRaft stops a node | Not shown | `SplicedLogsTest` rolls three seats back about 100 times a seed. Nothing was thrown in 800 seeds, nor in 2,200 with membership changes. With one of the existing guards taken out, 1 of 20 seeds fails, so it does reach such logs. It does not run the leader's planning |

## Why a small index can't be cured

A replica keeps every key in memory, so a node with too small an `index` can't be whole. The others could only refuse the keys that it has no room for. One node's setting would then stop writes that two nodes can hold, which R12 forbids.
The same holds for [a pair whose index fills with tombstones](pair-purges-too-late.md): until a proof ends, it can refuse new keys, refuse deletes, or forget a tombstone that a store in flight may still need. Only the first two are safe.

## Later leads from reading

| Lead | Verdict |
|---|---|
| A sealed peer could let `Healing` forget a damaged write | Dismissed by reading. A value is forgotten only once both peers have answered that they lack it, so a seal never stands in for the third. A sealed peer's word counts before its own fence, but only after it has checked its disk against the caller's cursor and fence count. To lose an acknowledged write still takes two bad disks: the damaged one, and [an old copy that nobody notices](old-copy-unnoticed.md). A failed write can't come back, since forgetting takes a new fence, which makes any other disk of this node an old copy |
| A client that restarts its loops inherits a map version that it had raised itself | True, and harmless. It needs the cluster's map to have gone back too. The client then follows no change for 10 s, as after the first fall, or misses one if the cluster reaches just that version. No answer rests on a client's map |
| A removed node counts its closed replicas as whole | True, in that node's own figures only. Fixed: `StatusSweep` counts the whole ones. `aRemovedNodeHasNoWholeReplica` shows it |

## Spliced logs, checked against MicroRaft's source

A second developer (a model) read the source that followed release 0.8, and checked against the 0.9 jar which tasks catch exceptions. No way to stop a node was found, so there is no test to expect to fail.

| Where an exception could come from | What happens |
|---|---|
| Any message's handler, any timer, a proposal, a change of seats, or the start | MicroRaft catches and logs it. The seat may then be out of step, which ends in its retirement or a rebuild of the map |
| Handing over the leadership, the one task that catches nothing | It needs the successor's state, which exists while no change of seats is pending, and the entry that the successor last acknowledged. `MapLog.isStuckOn` turns away an acknowledgement past the log, and `TrueMajority` one from another term. Its retry times out before it sends anything |
| `MapDelta.applyTo` | It throws only for a partition that the map lacks, which `advances` has turned away. MicroRaft would log that, and leave the map as it was, on every seat alike |
| The leader's planning | It sees only maps that a leader made and checked, since a change applies only to the map with its digest. It stops leading if a seat's node is not in the map |

`SplicedLogsTest` used to propose only changes of the map, and so never reached the second row. It now also adds and removes seats, and hands over. Nothing was thrown in 400 seeds.

# Three limits that were known by reading or by simulation

**Found by** the developers, in reviews and sweeps. A developer (a model) tried to show each. None is fixed.

| Limit | Shown by | Why it stays |
|---|---|---|
| After a pair has purged, the third is known bad as it returns. If one of the pair is lost just then, the partition needs `accept-loss`, though nothing is lost | `ifOneOfThePairIsLostAsTheThirdReturnsAcceptingTheLossCostsNothing`, expected to fail | The third's reservation has ended the seal, which was the only proof that the survivor holds every write. Keeping it longer changes the rule that guards against old disks. The same wait after a pledge in flight across a rollback was not scripted |
| A node whose `index` is much smaller than its peers' never becomes whole | `keysAreAdmittedThatTheThirdCopyHasNoRoomFor`, expected to fail | It has no memory for the keys, and `status` says so. To refuse them on its account would make a full node worse for the cluster than a dead one. `itIsNoWorseThanADeadNode` restarts each of the others beside it |
| Old control folders splice the map's log, and an exception in MicroRaft stops a node | Not shown | `SplicedLogsTest` rolls three seats back about 100 times a seed. Nothing was thrown in 800 seeds, nor in 2,200 with membership changes. With one of the existing guards taken out, 1 of 20 seeds fails, so it does reach such logs. It does not run the leader's planning |

MicroRaft would only log an exception in `MapDelta.applyTo`. By reading, that leaves the map as it was, on every seat alike, and `advances` has already turned away a partition that the map lacks.

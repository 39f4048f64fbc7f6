# Adding nodes to a full cluster moved nothing

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Three disks filled in plain use. `status` said to add nodes. Three were added, no partition moved, and every write stayed refused.

**Cause.** Disks never fill at the same instant. The first is left out, misses some values, and then counts as silent. No move began while a member was silent or behind, and that member could not catch up until a move had made room.

**Fix.** A node tells the leader when it lacks only room. It then takes part in moves, and may be behind on a partition that it is leaving: the newcomer needs only the other two to be whole (R6).
Where there is a choice, the member that is behind leaves first. Once it has given some partitions away, it catches up on the rest. It still counts as silent for `replace-after`.

The first attempt passed in simulation and failed on real processes: after 30 s, plans left a silent node as it was. A full one may now give, but not take.

A newcomer no longer copies from a member that is sealed out, which may be in no state to list.

**Tests.** `newNodesEndTheShortage` and `aFullNodeThatRestartedWhileItWasLeftOutHandsOver` in `FullClusterTest`.

**Cost.** None found.

# An accepted loss took a partition's role with it

**Found by** the standby's author (a model), who gave it as a limit in the reference. An independent tester (a model) then showed that its remedy failed: with three nodes, every partition went back to the primary's gate of a node that had missed a switch, and no mirror would start.

**How it showed.** In the simulator, a closed cluster of five nodes lost the three disks of one partition. After `accept-loss`, that partition took writes.

**Cause.** A gate is saved with its partition, and an empty copy starts with a primary's.

**Fix.** A shard that gets the order passes its highest gate to the partitions that the order covers, before they vote. Every gate is meant for all partitions, so that is no different from a command's request that arrives late.
A mirror that sees a loss at its standby also raises its own gate again before it exits.

**Test.** `RoleChangeScenariosTest.aPartitionThatLostEveryCopyKeepsTheClustersRole` and `aMirrorGivesAStandbyTheRoleThatItHasLost`.

**Cost.** One more save for each such partition, in a cluster whose role was ever changed.

## When every partition was lost

The role was still lost if the shards had no other partition, as with three nodes.

**Fix.** Each node notes its shards' highest gate in the control file `role` (`HeldRole`), and passes it on with the order.
That does not help if the only node that is left missed a switch. It can't know that, so after a loss of every partition it closes a primary that has ever had a mirror or another role. It uses the lowest gate above its own, which any real change outranks.

**Dropped,** on paper: the role in the map. Two lost nodes of three take the map's newest state with them too, and role commands would need a leader.

**Tests.** `aClusterThatLostEveryCopyKeepsItsRole`, which now gives the nodes 3 s to note the gate, and `theOnlyNodeThatIsLeftOpensNoSecondPrimaryThoughItMissedASwitch`.

**Cost.** After such a loss, the primary needs `standby open`, even if its role was right.

**What remains.** A change of role leaves no trace if every node that heard of it loses its whole folder, or its data within seconds. If it was the cluster's first, and no mirror has read the cluster, the disks are those of an ordinary primary.

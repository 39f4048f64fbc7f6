# An accepted loss took a partition's role with it

**Found by** the standby's author (a model), who gave it as a limit in the reference. An independent tester (a model) then showed that its remedy failed: with three nodes, every partition went back to the primary's gate of a node that had missed a switch, and no mirror would start.

**How it showed.** In the simulator, a closed cluster of five nodes lost the three disks of one partition. After `accept-loss`, that partition took writes.

**Cause.** A gate is saved with its partition, and an empty copy starts with a primary's.

**Fix.** A shard that gets the order passes its highest gate to the partitions that the order covers, before they vote. Every gate is meant for all partitions, so that is no different from a command's request that arrives late.
A mirror that sees a loss at its standby also raises its own gate again before it exits.

**Test.** `RoleChangeScenariosTest.aPartitionThatLostEveryCopyKeepsTheClustersRole` and `aMirrorGivesAStandbyTheRoleThatItHasLost`.

**Cost.** One more save for each such partition, in a cluster whose role was ever changed.

**What remains.** If every other partition on its three shards is lost too, as when all of a cluster's data is, the role is still lost until a running mirror looks, which it does every 3 s. `aClusterThatLostEveryCopyKeepsItsRole` is expected to fail. A cure needs the role in the map as well, and was not tried.

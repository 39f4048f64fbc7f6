# An accepted loss took a partition's role with it

All but the first section is replaced by [one rule](../closed-after-a-loss.md).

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

## Two gaps in that

**Found by** an independent tester (a model), by reading, and then shown in the simulator.

**Cause.** Nodes noted a role some seconds after the command had ended, so a quick loss of their data took a cluster's first role. And a [loss by forced adoption](forced-adoption-records-no-loss.md) has no order, so copies from before a switch came back as a second primary.

**Fix.** A shard takes a claim of the first generation only once its node has a `role` file. Later changes need not wait, since any such file closes a primary after the loss.
A replica that records a forced loss closes its partition by the same rule (`WriteGate.inDoubt`), going by its own gate and consumers.

**Tests.** `aFirstRoleOutlastsALossThatFollowsAtOnce`, `forcedCopiesFromBeforeASwitchOpenNoSecondPrimary` and `forcedCopiesOfAClusterThatNeverHadARoleTakeWrites`.

**Cost.** A first change of role takes one more save, and waits while the `control` folders have no room for the file. A primary with a standby needs `standby open` after a forced adoption, even if its copies were current.

**What remains.** Disks that never saw a role or a mirror are those of an ordinary primary, which must open. `aFirstRoleOutlastsEveryDiskThatKnewOfIt` and `forcedCopiesFromBeforeTheFirstMirrorOpenNoSecondPrimary` are expected to fail.
No node can tell the two apart. To close both would only ask for a second word, `standby open`, from the operator who has just given `--force` or `accept-loss`, and every cluster without a standby would have to give it too.

**Checked** by a checker (a model) who did not write it. No node can tell the two apart, but that shows only that a cure has a price: closing both is safe. So it stays a known issue.

## Forced copies ignored some of what their disks showed

**Found by** the same checker, by reading, and then shown in the simulator.

**Cause.** A forced copy went by its partition's gate and holds. But a mirror's hold goes with the first purge after its `--keep`, and the `role` file was not asked.

**Fix.** A mirror's first hold raises the partition's gate to `WriteGate.MIRRORED`, which admits the same and never ends. It spreads, and reaches the `role` file, as any gate does. So the separate note of a mirror is gone.
A shard whose files were adopted on an operator's word also takes the gate of the `role` file, before it shows anything to its peers.

**Dropped,** on paper: to ask only the `role` file. Nodes that joined after the hold had ended would know nothing.

**Tests.** `norDoCopiesFromAfterTheMirrorsHoldRanOut` and `norDoesDataFromBeforeTheFirstMirrorBesideALaterControlFolder`.

**Cost.** Such a primary needs `standby open` after a forced adoption, however long ago its mirror ran. No format changes, and 0.4.0 takes that gate for a primary's.

**What no store can tell.** Take two histories that are the same until whole folders are copied. In one, a standby is then set up and promoted. In the other, none ever is. In both, the originals are lost and the copies are adopted.
The nodes start from the same bytes, and know no address of the standby, so they must do the same in both. Only the operator knows which it was. Copies from after a hold that ended under 0.4.0 are like those, since that release kept no trace.

**Checked** by an independent tester (a model) who did not write it. The argument for what is left is sound, as far as the disks go. A setting outside the folder could say that a cluster has a standby. That is an option, and was not built.

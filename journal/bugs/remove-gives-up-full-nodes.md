# `node remove` gave up two running, full nodes

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two of five nodes had filled, and every key was readable. `node remove` of both left 18 of 64 partitions waiting for `accept-loss`. An operator who then wiped them would have lost writes.

**Cause.** A node that could not store counted as dead, and was given up with no look at what that left.

**Fix.** A node that is only full [can now hand over](full-cluster-ignores-new-nodes.md), and does. It is given up at once only if every other node answers and is whole.
An independent tester (a model) of that fix showed that a node which had been given up before, and was not yet replaced, went unseen. It counts now.

**Tests.** `twoFullNodesThatAreRemovedHandTheirKeysOver` and `aFullNodeIsNotGivenUpWhileAnEarlierLossIsNotMadeGood` in `FullClusterTest`.

**Cost.** Such a removal needs three other nodes, as that of any running node does.

## Three gaps in that fix

| How it showed | Found by | Fix | Test in `FullClusterTest` |
|---|---|---|---|
| A node that was too full even for deletes was given up unchecked, though its data was sound | An independent tester (a model), from reading | It counts as a full one. It hands over once it has a little space | `norIsOneThatIsTooFullEvenForDeletes` |
| A node whose disk had just hung, or that was opening its stores, counted as whole, since it listed nothing as behind | A developer (a model), from reading | Every other node must be in service | `aFullNodeIsNotGivenUpBesideOneWhoseDiskHasJustHung` |
| `status` said that a removed node's copies come back by themselves, while they waited for a full node | The same tester | It names the nodes that they wait for | `statusSaysThatALostCopyWaitsForAFullNode` |

A node whose disk hangs or returns errors is still given up at once, as a dead one is.

## Beside a node that is cut off

An independent tester (a model) of that fix cut a node off from its peers, though not from the operator, and filled another. `status` suggested removing the full one, and that gave it up at once: half the partitions were unavailable, and recent writes had one copy.
A node that is cut off reports nothing as behind, and the check took its word. It now also goes by what the node can't reach and by who goes on without it (`Census.isCutOff`). `FullClusterTest.norBesideOneThatIsCutOffFromItsPeers` fails without that.

# `node remove` reported success while no key was served

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two of three nodes were dead. `node remove` of both said "Its partitions lack a copy until another node is added", and exited with 0. They lacked two, were all unavailable, and stayed so when nodes were added.
Removing one dead node beside an emptied disk did the same. In a larger cluster, such a removal exits with 1.

**Cause.** With fewer than three nodes left, no copy can be restored, so the command returned early. It took for granted that two good copies remained.

**Fix.** If removed nodes held two copies of a partition, it exits with 1 at once, and says to add nodes and then run `accept-loss`. Otherwise it returns early only once every partition has two voters. Like any removal, it exits with 1 and the problems if that stands still for 45 s.

**Tests.** `AcceptLossIT.aLoneSurvivorTakesTwoNewNodesAtOnce`, which had expected the 0, and `LoneSurvivorIT`.

**Cost.** The command waits while one of the two remaining nodes wins back its vote, and exits with 1 if that takes over 45 s. The nodes are removed either way, and `--no-wait` is unchanged.

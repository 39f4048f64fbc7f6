# `accept-loss` succeeded before the nodes that needed it had joined (narrowed)

*What it left open is [cured](../scope-of-a-loss.md), if a member is left.*

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two of three nodes had died and were removed. `accept-loss --yes` exited with 0, but every partition stayed unavailable. Once nodes were added, `status` asked for the same command again. No data was at risk.

**Cause.** The order goes to the nodes that run, which keep it in memory. The newcomer that takes a removed node's place is the one that needs it, and a node that joins later never hears it.

**Fix.** With one node left, the command changes nothing, exits with 1, and says to add nodes first. With two, each can take the other's partitions, so it goes ahead.

**Test.** `AcceptLossIT.aLoneSurvivorTakesTwoNewNodesAtOnce`.

**Cost.** One more round of questions to the nodes, which takes 2 to 4 s if one is silent.

## Still open

In simulation, a developer (a model) saw that a node which joins within seconds after the command can be given some of the waiting partitions. Those wait on, and `status` asks for the command again. Repeating it ends the wait.
A cure needs the nodes to pass the order on. `EarlyAcceptanceTest` is expected to fail.

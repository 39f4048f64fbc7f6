# `accept-loss` went on without a copy that it had counted

**Found by** an independent tester (a model) of membership, on release 0.4.0.

**How it showed.** A removed node had the only copy of 1,000 writes, and ran when the command printed its cost. It was paused during the wait for leases. The command exited with 0, the cluster turned healthy, and all 1,000 were gone.

**Cause.** The cost and the order each came from a question of their own, minutes apart, and nothing compared them. A third disk that was lost during the wait was given up in the same way, if its node had been named.

**Fix.** The command hands what it printed to the order. `LossSteps` sends none if a partition has lost another disk since, or if a copy that was counted is no longer offered. It names the node.

Ordering the printed list without asking again would keep the copy too. But the command would report success while partitions still wait, and would leave out a node that was started because the cost named it.

**Tests.** In `AcceptLossTest`, `nothingIsChangedIfACopyThatWasCountedFallsSilent` and `norIfAnotherDiskIsLostMeanwhile`. The break "an order goes out without a copy that was counted" puts the old behaviour back.

**Cost.** A stall of two seconds at the end of the wait means that the command has to be repeated. It then has no leases to wait for.

# `accept-loss` waited for ever for a removed node on the older release

**Found by** the simulator, in seeds 530016726 and 730003777 of release 0.4.0, and [traced](../sweeps-of-0.4.0.md#traced-after-the-release) by a developer (a model).

**How it showed.** The command succeeded, and the partition asked for it again, each time.

**Cause.** `upgrade finish` asks only present members, so a removed node can lack the cluster version. The command counted its copy. The members hear no such peer (R14), and took it for silent.

**Fix.** A replica hears the answers of a removed node that it has called, whatever its release. R14 keeps out votes by old rules, and a removed node has no vote.

To stop that node instead would have left its copy unused until someone upgraded it, and a released one would not stop.

**Test.** `FailedSeedScenariosTest.aRemovedNodeThatMissedAnUpgradeIsNotAwaitedForEver`.

**Cost.** None.

# `status` called every node down when CPU was short

**Found by** an independent tester (a model), twice, on a starved machine.

**How it showed.** `status` listed every node as down and advised starting them, while keys were served.

**Cause.** A report waits for every shard's loop, and `status` waits two seconds for it. It asked again only for nodes that the leader had heard, which it learns from some report. With none, it took all silence for death, although a node had just given it the map.

**Fix.** With no report at all it asks again. If there is still none, it fails, and says to ask again and check the load.

**Tests.** `AdviceTest.itAsksAgainEvenIfItMissedThemAll` and `runningNodesWhoseReportsAreAllLateAreNotCalledDown`. The cause was found by reading and shown in the simulator, not on a starved machine.

**Cost.** In that case `status` takes four seconds, and exits with 1.

If no seed gave its map within five seconds, `status` also said that the cluster is not running. Silence can't show that, so the message now names load and the network too. Only the words changed.

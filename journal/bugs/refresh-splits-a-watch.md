# A refresh of the topology made ioredis run `EXEC` without its `WATCH`

**Found by** an independent tester's (a model's) script for [the recipe for money](money-recipe-charges-twice.md), run in cluster mode.

**How it showed.** Four orderly restarts charged 3 of 32,102 rides twice.

**Cause.** The first guess was that the stop still cut too early. A trace in the client showed otherwise: every unguarded `EXEC` left a live connection, for the node that had returned.
Each client ranks the nodes, and a refresh named the best one that was up. ioredis picks the connection anew for each command.

**Fix.** A client keeps the master that it is connected to. The node that gets the refresh asks the client's first two nodes, and then six more, whether they have a connection with its address, name and version (`IoredisSlots`, `ClientSearch`).
One that has said `READONLY` does not count, since ioredis says that to replicas and to a former master. The question is a new field of `AskLife`. A node of 0.4.0 passes over it, and so has no clients as far as the others know.

| Option, judged on paper | Why it lost |
|---|---|
| Name no replicas, so that only the master is asked | A client with one seed could not fail over |
| Name one replica, which can work out the master | A client with an old topology is stuck once both are gone |
| Prefer the node that has run longest | The youngest gets no clients, and a join still moves some |
| Refuse a `MULTI` that opens a connection | Most have no watch to lose |

**Tests.** `ClusterModeTest.aRefreshLeavesIoredisOnTheNodeThatItIsConnectedTo` and the one after it. `IoredisRestartTest` holds a real client's watch while its node returns.

**Cost.** Clients don't spread back to a node that returns or joins, until they reconnect. A refresh takes up to eight control messages, mostly two, and up to 0.7 s if nodes don't answer.

**What is left.** If the master dies, is cut off or stalls for 0.35 s at a refresh, the client moves, and its transaction looks like one that never had a watch. Redis Cluster has the same gap at a failover.
Processes of one host that share a name count as one client.

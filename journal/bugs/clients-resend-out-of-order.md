# Cluster clients sent a command again, behind later ones of its key

**Found by** an independent tester (a model) of the Redis clients.

**How it showed.** A pipeline of `SET a; DEL a` reported no error, and `a` existed afterwards. With redis-py's and ioredis's cluster modes, plain overload was enough. It also happened
when a port said `MOVED` for the `SET` and served the `DEL`, because the slot had been lent to it again.

**Cause.** `TRYAGAIN` and `MOVED` tell a cluster client to send one command again. It does so after the rest of the pipeline, which the server has applied by then.

What each client does at its defaults, from the sources of the first three and the bytecode of the others:

| Client | Sends again after | When a connection closes |
|---|---|---|
| redis-py 4.3.4, cluster | `TRYAGAIN`, `MOVED`, `ASK`, `CLUSTERDOWN`; in a pipeline also `LOADING` | Repeats the node's whole batch |
| ioredis 6.1.0, cluster | `TRYAGAIN`, `MOVED`, `ASK`, `CLUSTERDOWN` | Repeats what is unanswered |
| node-redis 6.4.0, cluster | `MOVED`, `ASK` | Fails what is unanswered |
| Lettuce 7.9.0, cluster | `MOVED`, `ASK` | Repeats what is unanswered |
| Jedis 8.0.2, cluster | `MOVED`, `ASK` | Repeats a lone command |

**Fix.** A refusal begins with `REFUSED`, which none of them knows (`Failures`). No port sends `MOVED`, since every port serves every key.

**Dropped on paper.**

- Refusing or redirecting the later commands of the slot as well. The server can't know which of them left before the client read the first error.
- Redirecting a slot for the life of the connection. It loops once the slot returns. And a multiplexing client sends new commands to the new port while older ones are still on their way back.
- Closing connections so that clients reload the topology. redis-py would repeat applied increments, and plain clients would fail.

**Tests.** `StockClientsTest.noClientUndoesADeleteBySendingARefusedWriteAgain`, for every library, and `ClusterModeTest.aSlotThatHasLeftIsStillServedSoNoClientSendsACommandAgain`.
`StockClientsTest` used to demand that running clients learn of a new node, which only `MOVED` made them do. It now demands that none of their reads fails, and that clients which load the topology later use the node.

**Cost.** Applications that matched `TRYAGAIN` must match `REFUSED`, and those on redis-py and ioredis clusters must now retry for themselves. A client that never refreshes its topology does not use a new node,
and stays on a leaving one until that closes its connections. So `bench --via cluster` now reloads every 5 s.

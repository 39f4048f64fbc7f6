# ioredis's cluster mode loses the order of commands after a node restarts

*Superseded: [ioredis is now told of one master](../ioredis-topology.md).*

**Found by** a developer (a model), when the new test of every client's pipelines failed for ioredis alone. Release 0.2.0 does the same.

**How it shows.** A node restarts while the client is idle. From then on, `set(k)` followed by `del(k)`, neither awaited, leaves `k`: 89 and 75 of 900 keys, against 0 before the restart.

**Cause.** By default ioredis 6.1.0 drops a node from its pool when the connection ends, but keeps it in its table of slots. It then sends each command for those slots to a random node (`tryConnection`),
so the two commands travel on different connections. Redis would answer `MOVED`, which reorders one burst and mends the pool. Steadytail serves them.

**Why it is open.** The server sees two unrelated connections. The only replies that make ioredis reload also make it [send the command again](clients-resend-out-of-order.md), and on a node's own port
a foreign key is just what a plain client sends. Advertising one node for all slots would keep the order, but would end the spreading of clients, and their failover.

A second reader (a model) checked this in the source of 6.1.0. A connection's `end` removes its node, and the `-node` handler reloads nothing. `tryConnection` falls back on `getSampleInstance` for each command, and never on the slot's replicas.
Emptying the pool would force a reload, but the server can't close connections that the client has yet to open, and order is lost before that anyway.

**Ways round it.** `clusterNodeRetryStrategy` keeps the node in the pool: 0 of 900 keys were left. Plain mode, a gateway, `pipeline()` and awaiting each write are not affected.

**Test.** `StockClientsTest.ioredisKeepsTheOrderOfAKeysCommandsAfterARestart`, which is expected to fail. The test of pipelines under a pause has ioredis reload first.

# A node that was cut off advertised every slot as its own

**Found by** an independent tester (a model) of the Redis clients.

**How it showed.** With one node of three cut off from its peers, a new cluster client that asked it first failed 30 of 30 reads.

**Cause.** The node took both peers for dead, and lent their ranges to itself.

**Fix.** A node that finds most of the cluster silent deals the slots to the silent nodes, as their own side does (`TopologySource.unusable`).

**Dropped on paper.** `CLUSTERDOWN` as the answer to `CLUSTER SLOTS`: redis-py's cluster parser strips that word before its caller looks for it, so the client would raise and not ask the next seed.
`CLUSTERDOWN` or `MOVED` for keys: [clients then reorder commands](clients-resend-out-of-order.md).

**Test.** `ClusterModeTest.aNodeThatIsCutOffSendsClientsToTheMajority`.

**Cost.** If most nodes really are dead, new cluster clients are sent to them, even for the few keys that a larger cluster's survivors could serve.
A client that was already running gets `REFUSED` for that node's share of the keys until it reloads the topology.
That part is open, and `aClientThatIsAlreadyOnACutOffNodeIsServedOrSentElsewhere` is expected to fail.

**Why it stays open.** The node can't serve the keys, so the client has to move. The table was worked out on paper, from [what each client does](clients-resend-out-of-order.md).
Whatever makes a stock client reload its topology also makes it send a command again:

| Signal | What else it does |
|---|---|
| `MOVED` or `CLUSTERDOWN`, for reads only | The read runs again after later writes of its key, and returns their value. Plain clients, whose connections look the same, get an error that they don't know |
| The same, and every later command of the connection refused | Once the client has reloaded, its new commands take another connection, and overtake those whose redirect is still on its way |
| A close in place of a reply | redis-py repeats its whole batch, and Lettuce dials the same node again. A plain client no longer learns that its write was not applied |
| A close between commands | The server can't know that none is on its way, so at best it is the case above |

**An attempt that failed.** The narrowest signal was built and run on real processes: one `MOVED` for each connection, for a read only, with all its other commands refused.
It moved 30 of 32 clients of node-redis and ioredis to the majority, where none of 16 of node-redis moved without it. But each client sent `GET k` and `SET k` without waiting, and one of node-redis got a wrong answer:
its 244th `GET` returned the value of its 377th `SET`. The client reloads the topology before it sends the read again, so newer writes can get ahead, on a connection that this node never sees. That trades an outage for a wrong answer, so it was dropped.

Periodic refreshing in the client ends the outage, and [the manual](../../docs/commands.md) gives the settings.

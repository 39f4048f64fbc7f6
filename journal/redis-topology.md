# What cluster-aware Redis clients are told

[A later page](slots-on-holders.md) supersedes the choice of node.

**Problem.** Any node coordinates any key, so nothing forces a `MOVED`. Reading the stock clients'
sources showed that most reload the topology only on a redirect or a broken connection. Without
redirects they would never use a new node. A plain client, on the same port, fails on a redirect.

## Which node a slot is advertised on

| Option | For | Against |
|---|---|---|
| One of the slot's replicas | One of the two replica requests stays on the machine | Up to 2,048 ranges in each reply, fetched by every client; it changes with every move |
| Equal contiguous ranges (chosen) | One range a node; it changes only with membership | No locality |

Only [the shards' ports](#shards-as-nodes) use the first. On three nodes every key is local anyway. On more, most keys are not, and
[the node's direct call to its own replica](redis-capacity.md) then seldom applies.

A dead node stays in the map until it is replaced, 15 minutes by default, and its clients would fail
for all that time. So a node that the local coordinator finds silent lends its range to a neighbour.
Views may differ between nodes, which is harmless, since each serves any key.

## Who hears MOVED

- *Connections that sent `CLUSTER SLOTS`.* The obvious rule, dropped on paper: clients fetch the
  topology on one connection and send keys on others, and a person who looks at `CLUSTER NODES` in a
  plain redis-cli would be marked.
- *Close every connection when the topology changes.* It fails plain clients' requests in a planned
  change, and is a stampede.
- *Redirect each slot only once, so that a misjudged client recovers.* Dropped on paper: of two
  pipelined writes to a key, the first would be redirected and land after the second.
- *Judge by the keys (chosen).* 32 distinct slots, all in this node's range, while that range is at
  most half of all slots. Random keys do that at most once in 2^32.

The first version called a connection plain only for a key outside every range that the node had
had. `TopologyTest.aNodeThatWasAloneDoesNotMistakePlainClients` failed: after a node had briefly
owned all slots, no key was foreign, and a plain client got `MOVED`. Now any key outside the current
range, before the proof is complete, marks it plain.

What remains: a plain client that reads keys in `SCAN` order, which is slot order, on a fresh
connection can pass for routed. It hears `MOVED` only if the ranges also change under it.

## Shards as nodes

A client picks a node, not a loop, and tells nodes apart by their ports. So a shard needs a port to get only its own keys.

| How others learn a shard's port | |
|---|---|
| A field in the map | A new format for the map, on disk and on the wire, and old nodes would drop it |
| A rule that every node is given, `shard-port-step` (chosen) | Nothing checks that the nodes agree |

Advertising the new ports on the old one would have broken every client behind a firewall at the upgrade. So each kind of port
advertises its own kind, and a client chooses by its seed.

A partition goes to one of its three holders. Counting round them by its number would give a node with three or six shards work on
only a third of them, and the least loaded holder would change all over the map after one move. Multiples of the golden ratio depend on
the partition alone, and on three nodes leave every shard within four partitions of the mean.

These ports first used the same proof before `MOVED`. In `StockClientsTest` ioredis then never learned of a new node. The likely cause is that it sends a key to a
random node after a failure, which marks that connection plain for good. Now a shard's port takes every connection for routed. Always
redirecting, as Redis does, was dropped on paper: a node that has yet to notice a death would send the client back to the dead one.

`bench grow --via cluster` (three one-core nodes, 15,000 ops/s, one seed) then found two faults. The driver follows five redirects and repeats nothing. No answer was wrong, and all three runs missed the read
objective on a busy 8-core VM.

| Build | Failed requests | Why |
|---|---|---|
| 24e6f34 | 289 | Nodes hear of a move at different times, and two ports sent a client back and forth |
| No redirect until the topology has stood for 2 s (6d35043) | 1,061 | It never stood while a node was leaving, so clients were still on that node when it exited |
| Until the port's own slots have, and a leaving node has none (f7c66df) | 0 | |

After a `kill -9` at 60,000 ops/s, about a second of that node's requests failed. When it came back, it got its whole share before its code was compiled, and p99 was 63 and 21 ms for two windows.
The Java client ramps such a node up, and a topology could too, by handing its slots back a few at a time. That is not built.

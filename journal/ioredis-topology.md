# One master for ioredis

**Problem.** After any restart, ioredis's cluster mode [lost the order of unawaited commands](bugs/ioredis-forgets-a-restarted-node.md), and went on losing it. When a master's connection ends, it sends each command
for that master's slots to a random other master until it hears `MOVED`, which no port of ours sends. Of 900 unawaited pairs of `SET` and `DEL`, 84 keys stayed, and 72 in the next round.

## Options

| Option | For | Against |
|---|---|---|
| A port for cluster clients, which sends `MOVED` | Works as Redis Cluster does, for any library | A new port in every firewall. One burst is reordered at each change: Redis Cluster left 1 or 2 of the 900 keys. Every later shift of slots, such as to a node that has warmed up, would reorder one too |
| `MOVED` on the usual port, for cluster clients only | No new port | ioredis's connections for commands look just like those of its plain mode, which fails on a redirect |
| Close all connections, so that it reloads | | Those that it has yet to open can't be closed |
| Tell ioredis of one master (chosen) | No port, no redirect, and no burst. Other libraries are free to get any topology | A client's commands all go through one node, which seldom holds their key in a large cluster. It rests on the library's behaviour |

Only the last was built. The first three were judged from the library's source.

## How it works

ioredis loads the topology on a connection named `ioredis-cluster(refresher)`. That one is told that one server has all slots. When its connection ends there is no other master to pick, so ioredis queues
its commands in order, loads the topology again, and sends them on.

It loads it only from nodes that it was told of, so the other servers are listed as replicas. With none it would go back to its seeds, and an application with one seed would wait for that node.
Releases before 6.1 (5.11.1 and 6.0.0 were read) fall back on a random replica instead. They get one replica, so the choice is no choice. If that fails too, they go back to their seeds.

The master is chosen by rendezvous hashing of the client's address and connection name. Every node gives the same answer, so a periodic refresh moves nobody. Naming the node that is asked would move a client at most refreshes.

A client that picks nodes by key can't also be given this. So ioredis gains nothing from the shards' ports, nor from a topology that follows the replicas. One Node.js process does not fill a node,
but many behind one address share one, unless each sets its own `connectionName`.

It does not help a client that is already on a node which is cut off. That needs a reply which makes clients reload, and each such reply also makes them send a command again.

## Results

The client's node was stopped and started again, while one client sent an unawaited `INCR` each millisecond. An idle client then sent 900 unawaited pairs of `SET` and `DEL`.

| ioredis | Places where the order broke, after SIGTERM | After SIGKILL | Keys left by the idle client |
|---|---|---|---|
| 6.1.0 | 0 | 0 | 0 |
| 6.0.0 | 2 | 1 | 0 |
| 5.11.1 | 4 | 1 | 0 |

## What is left

*A refresh [no longer moves](bugs/refresh-splits-a-watch.md) a client whose master answers.*

A refresh that names another master, as when the first has come back, moves new commands to a new connection while older ones are unanswered on the old. The server sees two unrelated connections,
so it can't order them. Every cluster client does that against Redis whenever a slot moves. Before 6.1, the commands that were in flight when the node went away are also sent again behind newer ones. That was not compared with Redis.

**Tests.** `IoredisRestartTest`, with a busy and an idle client, failed before the change. `StockClientsTest` and `ClusterModeTest` cover the rest.

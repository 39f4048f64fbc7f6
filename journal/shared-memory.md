# One budget for a node

## The problem

A node divided `index` and `cache` equally among its shards, but a partition's shard is its number modulo the shards. With 16 shards, the planner gave a shard 3 to 9 partitions at 60 nodes, and 0 to 3 at 300.
So one shard refused keys while 29% or 57% of the cluster's index was unused. Settings above 6 GiB of index or 16 GiB of cache a shard were capped without a word.

## Memory

| Option | Verdict |
|---|---|
| One pool of pages for all shards | Refs are 31 bits, so the whole node would get one shard's 6 GiB. Not built |
| **One counter of the index's pages** | Built. A shard adds to it for each 2 KiB page, and is full when the sum is |
| Caches take slabs from a pool until it is empty | The first to fill would keep them for good. Not built |
| Caches in proportion to live bytes | One large, cold hash tag would take the others' cache. Not built |
| **Caches in proportion to partitions** | Built. Reads follow partitions, and their number seldom changes. A cache gives up its last slab, and another may then take one |

The price: a hash tag that grows without end now fills a node's whole index, up to 6 GiB, before it is refused. Before, it stopped at one shard's part.

## Even shares

Putting each copy's shard in the map would be exact, but clients, peers and the Redis ports all compute it from the partition. So only the planner changed.
It takes runs of partitions, but weighed the shard of a run's first partition only. It now weighs the whole run.

Each cell is the fullest shard's excess over its node's mean, in partitions. There are 16 shards and three zones, so the mean is 6.4 at 60 nodes and 1.3 at 300. Every plan made the fewest moves.

| Costs of a shard's excess, a split run and an extra peer | 60, new | 3 to 60 at once | One at a time | 300, new | Mean run at 60 |
|---|---|---|---|---|---|
| Before | 2.6 | 3.6 | 3.6 | 1.8 | 8.6 |
| 0.1, 0.2, 1 | 1.6 | 2.6 | 3.6 | 1.8 | 8.5 |
| 2, 4, 1 | 1.6 | 2.6 | 2.6 | 1.8 | 8.5 |
| 4, 4, 1 | 1.6 | 1.6 | 1.6 | 0.8 | 7.6 |
| 4, 8, 1 | 1.6 | 1.6 | 2.6 | 0.8 | 8.6 |
| **4, 8, 2** | 1.6 | 1.6 | 1.6 | 0.8 | 8.6 |

With 4, 8 and 1, nodes grown one at a time had over 26 peers, which `PlannerTest` refuses. The best possible at 60 nodes is 0.6, which a greedy plan doesn't reach.
Partitions are never moved just to even out shards, so a running cluster gains only as it changes.

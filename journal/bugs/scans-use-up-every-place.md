# Scans left links that used up a node's files

**Found by** an independent tester (a model), on real processes.

**How it showed.** Four nodes of 16 shards could open 2,048 files each. After 45 `DBSIZE`s from one client at a time, three had no file left. They took no client, `status` could not reach them, and their stores logged `Too many open files`.

**Cause.** There were two. A scan runs on the loop that has the client's connection, and that loop dialled every shard of the cluster and kept the links: shards² for each pair of nodes.
Overflow, large replies, transactions and the eager start of a small cluster did the same.
And four classes each took a share of the files, with no sum. The links that a node dials were in no share, and nodes' links could take the operators' places.

**Fix.** A node's coordinator reaches shards of another number through a trunk, as a Java client does. Such a trunk has no datagrams, and at most two streams for the shards that earn one. A 0.5.0 node accepts these trunks.
`OpenFiles` holds all the shares. `Headcount` counts dialled links too, closes the newest clients if nodes or operators need their places, and keeps a last few for the control lane.

**Not chosen.** Sending each page of a scan to the loop that owns its partition cures only scans. Closing idle links leaves the square in place while the scans last.

**Cost.** A message for a shard of another number crosses between two loops of the node that gets it, until its shard earns a stream. Plain reads and writes between nodes with equally many shards go as before. This was not timed.
Below 512 files a shard, the store keeps fewer than 32 files open for writing, and below 6,144 in all the HTTP port takes fewer than 192 connections.
Replication between nodes whose numbers of shards have no common factor still takes a link for each pair of shards that share a partition.

**Tests.** `CoordinatorLinksTest` and `HeadcountRulesTest`.

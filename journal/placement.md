# Planning the placement

The weights for even shards are superseded by [one budget for a node](shared-memory.md).

## The problem

Five aims pull against each other: three zones, even load, few moves, about 20 peers a node, and even
shards with long runs of partitions (which keep `CLUSTER SLOTS` short).

## The design

Hashing schemes were ruled out by arithmetic: at 1,000 nodes each holds about six copies, and random
placement would leave some with one or two and others with twelve. So the leader plans. Quotas come
first, as even as the zones allow. Copies then go only from nodes above quota to nodes below it, which
makes the number of moves the least possible nearly always, and leaves the choice of *which* copies to a
cost function. A new cluster is the case in which no copy has a holder, so there is one planner.

The plan is not stored. A new leader plans again from the map, and since only surplus moves, it loses
nothing by that.

## What each term buys

From `PlannerTest`, at 60 nodes in three zones. Peers are least, mean and most. Balance (0.6%) and moves
(1.00 times the least) are the same in every row.

| Cost function | New: peers | New: mean run | Grown from 3 at once: peers | Grown one at a time: peers, run |
|---|---|---|---|---|
| No cost for peers | 7, 11.2, 16 | 9.6 | 2, 2.8, 4 | 3, 17.4, 29; 4.9 |
| Peers and shards, no cost for splitting a run | 15, 19.8, 23 | 4.0 | 18, 21.2, 37 | 17, 23.2, 26; 1.9 |
| All three (kept) | 18, 20.6, 25 | 8.5 | 18, 20.3, 26 | 17, 22.9, 26; 3.5 |

The wrong guess was that an unguided planner would scatter too widely. It does the opposite: grown at
once, nodes fell into groups of three, so one failure would have added half again to each peer's load.

The first version cut runs to less than half their intended length, because the small term for even shards
decided every tie and so started runs anywhere. Charging for a split fixed that, and raised the worst
shard's excess in a new cluster from 2.5 to 3.3 partitions over a mean of 25.6 (four shards).

## Real processes

All on one 32-core machine that other work kept at a load average of 50 to 130, so the times are upper
bounds and the latencies mean nothing. The load was `steadytail bench load --preloaded --read-back`,
which checks every answer.

**3 to 12 to 6,** then `kill -9` and `node remove` of two nodes in turn, then a zone killed and started
again. 50,000 keys of 1 KB, 1,500 operations a second for 270 s, 5% of writes deletes, confined to 12
cores. No request failed, no answer was wrong, and every key read back. Growing took 69 s from `up`,
shrinking 35 s, and each loss about 30 s. An earlier run with 200,000 keys at 3,000 a second, whose load
ended during the second loss, had the same outcome. Its growth took 151 s, with the scheduler at its floor
nearly throughout, since the machine kept the foreground slow.

**Sixty nodes,** `up --nodes 60`: serving after 32 s, each about 700 MiB resident. With 60,000 keys, data
per node was within 2.8% of the mean. Under 1,000 operations a second one node was killed and removed,
and its 102 partitions had three copies again 5 s after the kill. No measured request failed.

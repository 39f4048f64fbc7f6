# Valkey as a rival

A team that speaks the Redis protocol would otherwise run Valkey Cluster, so `--via valkey` puts it on the Side-by-side rig, under the same crowd and the same checks.

## Making it fair

- Each of the three machines has a copy of every shard, in a server of its own. There are six shards, so that the primaries, which serve all reads, are spread evenly. `--set shards=N` and `--set io_threads=N` change that. Neither has been tuned on a quiet machine.
- `appendfsync always`, with automatic rewrites left on. A write then waits for one disk, where ours waits for two. `--waitaof` follows each write with `WAITAOF 1 1 0`, which makes the promises alike. That blocks a connection, so writes get their own.
- A failed primary is noticed after 2 s, not the default 15. The backlog is 512 MiB and replicas' buffers have no limit, so a short absence needs no full copy.
- As with Cassandra, a search for its capacity judges only its reads. The rewrite event takes one shard at a time.
- A machine that has lost its data comes back after 10 s. Sooner, an empty primary could keep its role and empty its replicas.
- Its CPU includes the children that rewrite, less the last fraction of a second of each.

A machine that was killed comes back as replicas only. So `kill` and `repair` belong in separate runs: the second would otherwise take no primary away.

## What went wrong first

The rig fills with `appendfsync no`, and at first did so through the measured client. With `--waitaof` no write was ever answered, since nothing was ever synced. A plain client fills it now.

## First runs

Valkey 9.1.0, one run each, on a machine busy with other work, so **no time here is a result**.

| Load | Without `WAITAOF` | With it |
|---|---|---|
| 30,000 ops/s, three shards: packets an operation | 2.4 | 2.9 |
| The same: server µs an operation | 60 | 69 |
| 5,000 ops/s, a machine killed | not run | 4,746 reads and 1,023 writes failed; no wrong answer |

With `--waitaof` at 5,000 ops/s, write p99 stayed near 50 ms even in windows where read p99 was 6. At 30,000 on three shards it was 24 against 14. Our guess is that a replica reports its sync only when the next write asks, so that a shard with few writes waits longer.


## Side by side on a small machine

Slow 8-core virtual machines: three nodes of two cores, and one client with `--connections 24 --write-connections 12` on the other two, with 300,000 keys. Valkey had three shards. **The two stores ran on different
hosts, an hour apart,** and Valkey's was the noisier, so trust the failed reads more than the times. No answer was wrong.

```sh
rig="--form short --cores 0-7 --cores-per-node 2 --generator-cores 2 --keys 300000 --threads 2"
bin/steadytail bench side-by-side $rig --time-scale 0.4 --rate 30000 --via valkey --set shards=3 --connections 24 --write-connections 12 --warm-up 3 --events compaction,kill   # and repair
bin/steadytail bench side-by-side $rig --time-scale 0.4 --rate 30000 --via cluster --set cache=512MiB --connections 24 --write-connections 12 --warm-up 25 --events compaction,kill,repair
```

| At 30,000 ops/s, by run | Valkey | Ours (bfc9967), the same client | Ours, the Java client |
|---|---|---|---|
| A rewrite or compaction: worst read p99 / p999, ms | 22 / 41, 24 / 65, 15 / 35 | 3.6 / 18, 5.0 / 13 | 3.4 / 6.6 |
| A kill: failed reads | 19,456, 25,005, 22,611 | 9,502, 10,964 | 0 |
| Its return: worst p99, ms | 28, 16, 23 | **36, 141** | 5.2 |
| A resync from an empty disk: failed reads | 23,083, 23,913, 18,583 | 707, 928 | 0 |
| Whole again after its start, s | 4, 4, 9 | **28, 25** | 19 |
| Server µs an operation | 56 to 67 | **124, 125** | 73 |

Valkey's emptied machine stays down for 10 s, and ours starts at once, so the failed reads of a resync are not alike. Valkey's failures are the 2 s in which it notices a death, and its election. Ours through a cluster client are that client's requests to the dead node.
A returning node is our weak point, since it [gets its whole share of slots while its code is cold](redis-topology.md#shards-as-nodes).

**Capacity could not be told.** One search each, on the noisier host, by the highest rate at which one window held: Valkey 18,000 with three shards and 50,000 with six, and our nodes' ports 23,000, at bfa116a. The host's noise set those limits. At 50,000 ops/s Valkey spent 44 µs on an operation and
we 102, on nodes that were still compiling; warm, it is about 70. Valkey reads one copy and waits for one disk, and nothing here suggests that we hold twice its rate through this protocol. That aim is **not shown**.

With `--waitaof`, twelve connections for writes are too few: each is blocked until a replica has synced, and writes timed out even at 22,000 ops/s. A fair run needs hundreds.

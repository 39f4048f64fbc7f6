# Sixty machines with dense clients

The figures of the fleets that had 20 dense clients on TCP. [The steps on the way](fleet.md) and [the fleet with a crowd](fleet-crowd.md) have pages of their own.

Sixty nodes served the full 1,000,000 reads and 200,000 writes a second for 13 minutes, while one was killed and another destroyed.
**No operation failed and no answer was wrong. But read p99 was 23 to 41 ms, and no load met the objective of 5 ms.** A bare echo on
the same network misses it at every load too, so these machines can't show whether the store would meet it.

The machines were shared AMD EPYC VMs, whose speeds differ by up to a factor of two. Their network is a tunnel, served by one thread on each
machine. Each figure is from one run, of 4a66b16 unless stated. Times are in milliseconds. Histograms are merged over all generators, and
a range is over 10-second windows.

| | Machines | Setting |
|---|---|---|
| Nodes | 60, with 4 cores and 16 GiB | One shard, a 2 GiB cache, and caps of 60 MiB/s, 10,000 IOPS and 1 Gbit/s |
| Generators | 20, with 8 cores | One client thread each, and two above 1,200,000 ops/s |
| Data | | 120 million keys of 1 KiB, so 6 GB a node |

## The full load

Keys were Zipf, and cleaning was running. In its last 25 minutes a sampled node took in 11 GB and wrote 7.9 GB for compaction, with 11 GB on disk.
The generators' noise probes found no window disturbed.

| 1,200,000 ops/s | Windows | Read p50 | Read p99 | Read p999 | Write p99 | Failed |
|---|---|---|---|---|---|---|
| The store, every window | 78 | 7.8 to 9.6 | 23 to 41 | 32 to 360 | 48 to 87 | 0 of 936 million |
| The store, median window | | 8.6 | 28 | 45 | 61 | |
| Bare echo, just before | 2 | 7.7 to 8.0 | 18 to 25 | 27 to 34 | 30 to 41 | |

The p999 of 360 came from one generator. The other 19 had a p99 of at most 33 in that window.

| Event | Result | Read p99 in its window |
|---|---|---|
| A node is killed | | 29 |
| Another, in the same zone, is destroyed | Three copies again 132 s after `node remove` | 31 |
| The first is started after 10 minutes | It voted on all its partitions after 27 s, and was whole after 115 s, having fetched 1,082 MB | 30 |

The returning node was also given five more partitions. Their handover had not ended after 30 s, so it was aborted and made again. They had
two voters for that time.

## Where the time goes

| Ops/s | The store's p50 | Its p99 | The echo's p50 | Its p99 |
|---|---|---|---|---|
| 1,200 | 3.2 to 3.3 | 6.7 to 7.6 | 3.2 to 3.3 | 6.8 to 7.4 |
| 12,000 | 2.4 | 5.3 to 5.6 | 2.6 | 7.9 to 8.3 |
| 120,000 | 4.1 to 4.2 | 13 to 14 | 4.0 to 4.3 | 15 to 17 |
| 1,800,000 | 20 to 21 | 45 to 49 | 13 | 31 to 32 |

The echo sends the client's pattern of messages, with the same [pacing](../docs/java-client.md), and never hedges. In this table it is of 0fe0864.

At the full load a round trip takes about 3.5 ms. A generator's tunnel is full at about 25,000 packets a second, so its client flushes only
every 6 or 7 ms, and a read waits half of that. The rest is spent behind the other requests of its flush, at both ends.

| At the full load, the median machine | Tunnel, of a core | Event loop, of a core | Packets sent a second |
|---|---|---|---|
| Generator | 44% | 66% | 11,100 |
| Node | 46% | 59% | 4,100 |

That is 0.39 packets an operation, both ways together. The slowest machines set the tail: the median generator's own p99 was 16, and
its echo's 15. The generator with the busiest loop, at 83%, had 37 to 46 in the ordinary windows that were looked at.

## From 6 nodes to 60

No load meets the objective, so capacity here is the highest rate at which, for 30 s, no operation fails and read p99 is under 50 ms in every window. Rates
were 5,000 a node apart near the limit. Both clusters had 6 GB a node, the same caps, and a generator for every three nodes.

| Keys | Nodes | Ops/s a node | Worst p99 there | At 5,000 more | Of linear |
|---|---|---|---|---|---|
| Uniform | 6 | 40,000 | 24 | 0.3% failed | |
| Uniform | 60 | 30,000 | 46 | p99 50.4, none failed | **75%** |
| Zipf | 6 | 50,000 | 47 | 0.1% failed | |
| Zipf | 60 | 30,000 | 49 | p99 87, none failed | **60%** |

The aim of 85% is **missed**. At 60 nodes a client has ten times the links, so it must gather for longer, and the tail reaches the bound before
anything fails. Nothing above 35,000 a node was tried there. At 20,000 a node six nodes have a p99 of 8.7 to 9.9, and their echo 7.7 to 10.5.

Uniform keys need warm caches under these caps. Four minutes after all sixty nodes were restarted, a switch to uniform keys at
1,200,000 ops/s failed 259,000 reads in its first 20 s, and none after that.

## A thousand nodes

These figures are of an older commit, 846b7a4. Fifty-nine 4-core machines ran 16 or 17 nodes each, with a small heap, the serial collector and no optimising
compiler. Each machine is in one zone, so a partition's copies are on different machines. The load was uniform: 100 ops/s and 2,000
keys for each node.

| | 59 nodes | 1,000 nodes |
|---|---|---|
| From `init` until healthy | 6 s | 24 s |
| Partitions on a node | about 104 | 6 or 7 |
| CPU of a node, in cores | 0.13 | 0.10 |
| Resident memory of a node | 128 MiB | 134 MiB |
| Sockets of a node, mean and most | 47 and 61, with 1 client | 46 and 62, with 16 clients |
| A map change, from the first node to the last of 816 watched | | 1.0 s |
| Three copies again, after `node remove` of a destroyed machine's 17 nodes | | 10 s |

The machine was destroyed under 6,250 ops/s. The costs were sampled afterwards, on 983 nodes at 98,300 ops/s. No request failed, and
all 2 million keys read back right.

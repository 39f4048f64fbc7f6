# Fleet figures of release 0.2.0

Superseded by [fleet-zones.md](fleet-zones.md). This was the manual's page until 0.4.0.

Sixty nodes served 1,000,000 reads and 200,000 writes a second from 240 clients for 12.5 minutes, while one was killed, one destroyed and the rest of their zone restarted.
**No answer was wrong. But 0.015% of the operations failed, and read p99 was about 124 ms.** A bare echo on that network has 56 to 73, so these machines can't show whether the store would meet its 5 ms.

Every machine was a shared AMD EPYC VM with 4 cores. Their speeds differ fourfold, and their network is a tunnel that is full at about 50,000 packets a second for each.
Each figure is from one run. Times are in ms, histograms are merged over all generators, and a range is over 10-second windows. [The journal](fleet-crowd.md) has the other runs.

## Sixty nodes

The build was 2fe1da8. A node had one shard, a 2 GiB cache, 6 GB of data, and caps of 60 MiB/s, 10,000 IOPS and 1 Gbit/s. There were 120 million Zipf keys of 1 KiB.
Sixty more machines each ran four whole clients.

| At 1,200,000 ops/s | Windows | Read p50 | Read p99 | Packets an operation | Failed |
|---|---|---|---|---|---|
| This version, with the events below | 75 | 22 to 30 | 98 to 942, median 124 | 2.0 | 139,345 of 900 million |
| Release 0.1.0, with no event, and 6 million keys | 4 | 27 to 29 | 136 to 187 | 1.7 | 28 of 47 million |
| Bare echo, minutes before | 2 | 19 | 56 to 73 | 1.7 | |

The echo and two of 0.1.0's windows lacked one generator. All three aims are **missed**: no failure, a p99 within 1.25 times the echo's, and half of 0.1.0's.

- **The failures** were all at two of the sixty generators. In those windows their hosts withheld 0.4 to 3.1 of their 4 cores, and their clients refused calls that would have been late. The median generator's p99 was 85 to 122 throughout.
- **The tail** is a second round. A client that is short of packets [sends only every 15 ms or so](../docs/internals/client.md), and a tenth of the reads meet a popular key just as it changes, and must ask again.

| Event | Result | Read p99 in its window |
|---|---|---|
| A node is killed | | 144 |
| Another in its zone is destroyed. It had the slowest host | Three copies again 186 s after `node remove` | 144 |
| The zone's other 18 are restarted, 20 s apart | Each stopped in 13 s, but filled its cache for the full three minutes, so several were not yet ready at once | Up to 942, with the two generators |
| The killed node is started after 10 minutes | 84 of its 103 partitions were whole 139 s later, when the load ended | 113 |

**Retries kept nodes overloaded in that run.** Sixty generators retried refused writes at once, 61,000 at a time, and swamped the slowest three nodes for minutes. Clients now [limit what they send](../docs/internals/client.md), which has not been tried on a fleet.

## From 6 nodes to 60

No load meets the objective here, so a rate *holds* if nothing fails and read p99 is under 50 ms for 20 s. Both clusters had four clients for each node. The six had no caps, and a quarter of the data a node.

| Nodes | Ops/s a node | Worst p99, Zipf | Worst p99, uniform |
|---|---|---|---|
| 6 | 20,000 | 20 | 15 |
| 6 | 30,000 | 23 | 19 |
| 59 | 10,000 | **57** | 40 |

The aim was 85% of the small cluster's capacity a node. With Zipf keys it is **missed**, at under a third. With uniform keys no higher rate was tried, so only a third is shown.
A client of sixty nodes has ten times the links, and so must wait much longer between its packets.

## A thousand nodes

A hundred machines ran ten nodes each of 556ba86, with a small heap, the serial collector and no optimising compiler. Each machine is in one zone. Twenty-four clients offered 24,000 ops/s on 600,000 uniform keys.

| Step | Result |
|---|---|
| `init` | Healthy after 22 s |
| The power is cut on every machine, and all but one are started | After 44 s, 1,980 of 2,048 partitions were whole. The other 68 [wait](../docs/reference/troubleshooting.md#when-nodes-are-silent-or-the-map-is-in-trouble) for the missing nodes |
| `node remove` of that machine's ten nodes | Healthy after 7 s |
| The clients | No request failed from about a minute after the cut. No answer was wrong, and every key read back right |

## Sixty machines, with release 0.4.0

Sixty nodes were offered 1,000,000 reads and 200,000 writes a second for 21 minutes, through a rolling upgrade, the loss of a zone and a rebuild.
**No answer was wrong, but 0.29% of the operations failed.**

The machines were shared AMD EPYC VMs with 4 cores. **Their speeds vary,** fourfold between machines and from minute to minute, and their network is a slow tunnel.
Each figure is from one run, at commit 56234b2b. [Running the benchmarks](../docs/internals/benchmarks.md#on-many-machines) has the commands, and [the journal](fleet-zones.md) the details.

### The set-up

The nodes spanned three zones. Each had one shard, a 2 GiB cache, 6 GB of data, and caps of 60 MiB/s, 10,000 IOPS and 1 Gbit/s.
There were 120 million Zipf keys of 1 KiB. Sixty more machines each ran a load generator with four Java clients.

Three generators' machines were lost, one of them during the load. The figures are from the other 57, which afterwards read all their 114 million keys back right.

### Results

Times are in ms, over 10-second windows, with all generators' histograms merged. A failed read counts as infinitely slow.

| Phase | Windows | Median read p50 | Median read p99 | Worst read p99 | Failed |
|---|---|---|---|---|---|
| A bare echo, just before | 3 | 16 | 166 | 169 | |
| Calm, before and after the upgrade | 5 | 19 | 99 | 130 | 1,502 |
| Rolling upgrade, zone by zone, from an earlier build of 0.4.0 | 64 | 19 | 103 | 268 | 78,475 |
| A zone is down for 114 s | 11 | 22 | 541 | Infinite | 1,255,784 |
| It returns | 20 | 19 | 172 | Infinite | 2,294,162 |
| A wiped node is rebuilt | 26 | 19 | 193 | 606 | 509,172 |

Both aims are **missed**: that no request fails, and that p99 stays within 1.25 times the echo's. It did so in 97 of 126 windows.
The echo is an unsteady yardstick: afterwards, at 60% of the load, its p99 was 74.

Most failures were of three kinds:

- **While a zone is away, a slow node can't be avoided.** Two survivors' hosts withheld 0.8 and 1.6 cores, and requests for their keys were refused until the zone had caught up.
- **Each zone's restart failed about 25,000 writes,** mostly within ten seconds. [The likely cause](bugs/zone-restart-refuses-writes.md) is fixed, but the run has not been repeated.
- **A client that is short of CPU refuses calls.** One generator, whose host withheld two cores, had 99% of the rebuild's failures.

| Step | Time |
|---|---|
| An upgraded zone has all its copies again | 38 to 58 s |
| The lost zone has them | 183 s |
| A restarted zone is healthy, which waits up to three minutes for its caches | About 195 s |
| The wiped node is healthy | 367 s, the last 107 under the read-back instead of the load |

An idle node used 0.05 cores, and sent 37 kB a second in 380 packets. Each held 102 or 103 partitions.

### The objective

These machines can't test the objective of 5 ms at p99. The echo had 17 ms at only 480 ops/s. At 8,800 it had 18, and the store 16.

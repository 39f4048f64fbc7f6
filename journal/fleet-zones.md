# Sixty machines through a lost zone and an upgrade

## The question, written before the machines were borrowed

At 1,000,000 reads and 200,000 writes a second on 60 nodes, through the loss of a zone, a rebuild and a rolling upgrade, **does no request fail, and does read p99 stay within 1.25 times the bare echo's?**
And if there is a load at which the echo meets the objective, does the store?

One machine can't say. It has too few cores for this load, and loopback never queues, so a client's pacing and its limits never act there.
[Six machines could not either](fleet-crowd.md): a client of six nodes has too few links to be paced.

The plan:

- Sixty nodes of four cores in three zones, with the caps and the 120 million Zipf keys of the last run, so that the two compare. Every answer is checked, and every key is read back.
- Sixty generators with four clients each. All of the last run's failures were on two generators whose hosts withheld their cores. So we borrow 64, time a loop on each before any load, and use the quickest 60.
  The quickest write the most popular keys. The nodes' machines are taken as they come.
- The echo runs before and after, on the same machines. The ratio is of p99s merged over all generators, window by window against the echo's median window.

## The answer is no

[The past figures](fleet-past-figures.md#sixty-machines-with-release-040) have the table. The nodes went from 0ef7a3ad to 56234b2b, and from cluster version 2 to 3. The clients were 56234b2b throughout. There was one run, and nothing that it found has been fixed.

Of 1,437,663,751 operations, 2,405,505 reads and 1,733,590 writes failed. With the warm-up, 26,239 writes were uncertain. No answer was wrong.

| Second | Event | Failed reads | Failed writes | Windows within 1.25 times the echo's p99 |
|---|---|---|---|---|
| 0 | Calm | 362 | 1,140 | 2 of 2 |
| 26, 237, 449 | Each zone gets SIGTERM, and starts about 14 s later | 1,370 | 77,105 | 62 of 64 |
| 659 | `upgrade finish`, and calm | 0 | 0 | 3 of 3 |
| 690 | One zone is cut off and killed | 522,880 | 732,904 | 1 of 11 |
| 804 | It starts | 1,621,154 | 673,008 | 14 of 20 |
| 1,000 | A node is killed, wiped and started | 259,739 | 249,433 | 15 of 26 |

### The tail in calm

The last fleet's p99 was about twice the echo's. Now the median generator has 74 to 90 ms in calm, where it had 113 to 129 with the echo, and 73 in the echo's warm-up.
So the store is about level with the echo, and we don't claim that it is quicker. The echo never hedges, so it waits for every slow machine.

Second rounds now [leave at once](idle-clients.md), which is the likely gain: a tenth of the reads still fetch a value again. We built a client with that switched off, and had no time left to run it.

The echo afterwards had a p99 of 74, but only 36 generators and no caps. Our schedule left too little time between runs, so the rest missed their start. Against that echo, 17 of 126 windows pass.
The light loads lost generators in the same way, which is why they ran at 8,800 and 480 ops/s, and not 12,000 and 1,200. They were short runs of cold JVMs.

### A lost zone leaves no way around a slow node

| In the outage's second minute | Cores withheld by its host | Packets in and out, a second | Reads that it refused, from its upgrade to second 1,162 |
|---|---|---|---|
| Most survivors | 0 to 0.4 | About 30,000 and 33,000 | 0 |
| One | 0.8 | 32,000 and 23,000 | 239,320 |
| Another | 1.6 | 23,000 and 11,000 | 1,730,756 |

Those two made 99% of the nodes' refusals of reads. With three copies, clients go around such a node. With two, every request for a twentieth of the keys needs it.
The worst windows were the 30 s after the zone's start, when the survivors also served its catch-up.

The outage's first 50 s already failed 20,000 to 60,000 operations a window, nearly all writes. We did not trace those to nodes, so even hosts may not be enough.
Each node had one shard, as in the last run, since the tunnel takes a core and a second shard would double the clients' packets. The manual's sizing left room only for a lost node's reads. It now says that a lost zone adds half.

### Each restart of a zone refuses writes

The three zones' worst windows failed 25,590, 23,014 and 19,054 writes, spread over all generators. Each is the window in which the old processes ended and the new ones started.
The clients' error was "the replicas are overloaded: their queues are too long for the deadline". It repeats too evenly to be a host's doing, so **it is probably the product's fault.**
One guess is that twenty nodes fence all 2,048 partitions at once, and the survivors' stores wait for those saves. We have not checked it.

### Starved clients

Choosing the quickest generators did not help, since the hosts' load moves. A trial of 20 s before the run failed 3,070 operations, all at a generator that had ranked 23rd. We kept it, and others starved in the run.
In the rebuild, one had 503,448 of the 509,172 failures. Most others failed a hundred or so. A starved client's error blames the replicas, which misleads.

### Background work stays at its floor

Every restarted zone took the full three minutes to fill its caches, and the rebuild ran at about 20 MB/s on a disk that allows 60 MiB/s.
The last page guessed that this network's tail holds background work at its floor. The one node whose counters we read had run 356,773 slices at the floor and 258 above it.

## Processes on one machine

`bench/fleet-local.sh` was meant to take 60 and then 300 nodes through the same events first. **Neither got through,** because other tests kept hundreds of threads waiting for the same cores. So the machines were borrowed after a rehearsal on only three nodes.

| Nodes | Result |
|---|---|
| 9, while the fleet was filling | Every step, each healthy in 13 to 23 s. No wrong answer. 26 of 200,000 operations failed: writes, in the first zone's restart, with the fleet's error |
| 60, six tries | Healthy after 87, 182 and 264 s in three. None finished its fill. In one sample, a node's loops waited over 30 times as long as they ran |
| 300 | 267 were serving after five minutes, in 45 GB. We ended it as the machine neared its limit of 32,768 threads. The script now bounds each JVM's pools |

An idle node takes 0.05 cores on its own machine, and each of the nine took 0.08 here, without the optimising compiler. At that cost, 300 need about 24 cores before any load.

It found one bug. `init` waited a fixed 10 s for the nodes to confirm, whatever `--wait` said, and then failed although the cluster existed. It now waits as long as for their start.

## What it cost

The run took 385 core-hours. A first cluster wasted 147 more, idle, because we had not checked how the build would reach it.

## Next

1. Find what refuses writes as a zone restarts. Nine local nodes may be enough to show it.
2. Let a returning zone's catch-up spare a survivor that is already refusing reads.
3. Pace background work by the delay that it adds, and not by a tail that the network sets.
4. Cut an idle node's 380 packets a second, and run 60 and 300 processes on a quiet machine.

# Thirty machines with the new rule for overload

**Verdict.** Requests still fail: 0.054%, where the last fleet of 60 had 0.29%. So sixty were not tried. No answer was wrong.
Every window with over 2,000 failures had a machine whose host withheld at least 1.5 of its four cores. The two fleets had other hosts and sizes, so this does not show what any one change gained.

## The question, written before the machines were borrowed

[On the last fleet](where-the-time-goes.md), 92% of all failures were refusals by a client's forecast, and copying stayed at its floor. Both rules have since been replaced.
At 600,000 ops/s on 30 nodes, through an upgrade from 0.5.0, a lost zone and a rebuild, **do requests still fail where hosts stall and clients can't batch?** And where does the time go now?

The targets are no failure in planned changes, under 0.001% overall, and a read p99 within 1.25 times a bare echo's. Sixty nodes are tried only if thirty pass.
One machine can't say: it has too few cores for this load, its processes stall together, and loopback never queues.

## Method

This is one run of db1ab5ca, with [the manual's set-up](../docs/fleet.md#the-set-up), which also has the latencies. It took 127 core-hours. The fill ran on 0.5.0 without caps, and is not judged.
The samples and the words are those of [the first table](where-the-time-goes.md#method). Shares are means over the running nodes. Stages were sampled every 10 s.

## Where the time goes

| Phase | Took | Limit, and how it is counted | Half, 90%, last | The loop: computing, sending, waiting for a core, asleep | Disk | Why the last were last |
|---|---|---|---|---|---|---|
| Reads in calm, on 0.5.0 | Typical 13 ms | 12 to 13 ms: a bare echo at that rate | Slowest 1%: 221 to 352 ms. The echo's was 225 to 958 | 26, 24, 20, 30%. It waits for requests | 940 reads a second; 22 MiB/s written | Slower machines. One generator, short of 2.9 cores, had 86% of the failures |
| Reads in calm, after the upgrade | Typical 12 ms | The same | Slowest 1%: 47 to 80 ms | 29, 25, 21, 25% | 930 reads; 15 MiB/s written | The network's tunnel, which shares the cores. The hosts were quieter by then |
| A zone is upgraded, until it is healthy | 213 to 223 s | About 50 s: 13 to stop, 3 to start, and a 2 GiB cache at 60 MiB/s | Not timed by node | 31, 24, 21, 24% | 12 MiB/s read | All run into the three minutes that filling a cache may take |
| Reads with a zone dead for 60 s | Typical 18 ms | The echo | Slowest 1%: 114 to 274 ms | 35, 26, 23, 16% | 2,100 reads a second at each survivor | Slower machines. Two survivors were short of 1.8 cores, and no third replica was there to ask |
| The zone returns, and votes | 34 s | About 3 s: a JVM's start | 33, 33, 34 s | 33, 25, 21, 21% | 15 MiB/s read | The start takes 17 to 21 s, with its warm-up |
| It has every value | 75 s | 3.8 s: 240 MB missed, at 60 MiB/s | 64, 73, 75 s | As above | About 6 MB/s copied | All wait for the pacing |
| It says that it is ready | 206 s | 34 s: the cache at 60 MiB/s | 204, 205, 206 s | As above | As above | None is last: the three minutes again |
| A wiped node is rebuilt | Under 430 s | 99 s: 5,956 MiB at 60 MiB/s | One node | 31, 25, 21, 23% | 20 MiB/s copied under the load, and 9 under the read-back | The pacing. 88% of its slices ran at the floor |

## The failures

Of 719,998,470 operations, 223,763 reads and 164,457 writes failed. With the warm-up, 24,120 writes were uncertain.

| Kind | Failed | What the samples show |
|---|---|---|
| A slow node while a zone restarts | About 272,000 | Two restarts of three. In the first, two serving nodes, still on 0.5.0, were short of 2.2 and 2.4 cores. In the third, one on 0.6.0 was short of 2.0. The second restart had no such node, and failed 2 |
| A starved generator | 93,642 | Windows in which one generator had most of the failures. In the large ones it was short of 2.4 to 3.3 cores |
| The rest | About 22,000 | Mostly a slow node while a zone was dead or a node was rebuilt |

## What stands in the way

- **A read needs two replicas.** While one is away and another has a third of a core, the key's reads and writes queue there until they are refused. A dead zone cost 8,632 failures, against 1,022,099 on the last fleet, but a restart beside a starved node cost 124,020 in ten seconds.
  A planned stop could wait until its partners have room to spare. That would not help against a host that starts to withhold cores afterwards. It was not built.
- **Copying still runs at its floor here:** 98% of all slices did. Reads' delay on these hosts comes from the cores, and the pacing seems to take it for its own. That cause was not traced.
- **The typical read is at the network's limit,** and a loop sends or waits for a core for nearly half of its time. Less computing would gain little on these machines.

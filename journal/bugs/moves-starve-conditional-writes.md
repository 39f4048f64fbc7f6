# With CPU short, growing the cluster fails conditional writes

**Cured for the moves,** by [their pace](#the-cure). **Open** for nodes that start on the cores of busy ones.

**Found by** the [fault tests](../independent-check.md) on a crowded machine, and again by an independent tester (a model) of the core.

**How it showed.** Three nodes on one core served 48 connections with no failure. When four more joined, 13 of 18,489 requests ended `UNCERTAIN`, all of them `INCR`s. That run could not tell the moves from the starting JVMs.

**Cause.** The moves are enough. In the simulator, where starting is free and each message costs a shared core 0.3 ms, the same join fails about 70 requests, nearly all conditional.

Until a partition has settled, each of its holders asks all the others who holds it (`Holding.ask`). It asked on every tick, every new map and every piece of news, whether or not its last question had been answered.
These messages bypass the scheduler, and their number grows with the partitions that move at once. At the peak `Inquire` and `Moved` were 3,100 of the 6,700 messages that the core could take in two seconds,
and the wait for it rose from 40 ms to 280. A put waits three times, and still fits in 1.5 s. A conditional write waits about twice as often, and its steps then outlast their patience and are repeated.
One that was confirmed by then can only end uncertain.

With those two kinds of message made free, and nothing else changed, three seeds failed no request, against 69, 64 and 65.

**Tried.** A partition now has one inquiry waiting at a time, and with no news rests eight times as long as that took (`InquiryPace`). The join then sends 1,500 inquiries instead of 3,800.
The simulated core no longer falls to 5 requests a second for two seconds, but to about 80 for one. That is still too few: clients [refuse for overload](crowd-swamps-replicas.md) in that second, and a few increments end uncertain.

On real processes, on a busy machine, one run each: 6,203 requests succeeded before, 261 were uncertain and 31 refused. Now 5,764 succeed, 15 are uncertain and 2,279 are refused, reads and puts among them. Those callers retry at once.

**Left to try.** Start fewer moves while the nodes shed work: each node may receive 64 at once. Put all of a peer's partitions in one message.

**Test:** `StarvationTest.growingFailsNoRequest`.

**Not shown.** Large puts that timed out in growth, and a node that did not serve a minute after a restart, were not tried. Nor were the six sets of fault tests run again with few cores.
Starting JVMs may well fail requests by themselves, as [any overload](crowd-swamps-replicas.md) does.

**Traced** on real processes. The joining JVMs cut the core's rate from about 1,100 requests a second to 160, so the 144 that are open take about 0.9 s each. Most refusals are of writes that have waited 0.5 s in a client's line,
or that come while that line is as long. The 15 uncertain increments had been confirmed with 420 to 910 ms left, when reads took under 150 ms. Their proposers then took longer than that.
In the simulator the join now fails no read or put, but refuses 11 increments and leaves 4 uncertain. See also [the attempts that failed](refused-though-there-was-time.md).

**Against 0.2.0,** over 30 s on a busy machine: that release left 110 of 8,190 requests uncertain and refused one. This one leaves 9 to 43 of about 5,400 uncertain, and refuses 600 to 1,600.
Most are `SET`s. Stores wait 100 to 300 ms for the core, which the increments keep busy, so the window for stores shrinks to 8 writes and their line overruns.
Judging stores by what they wait beyond reads left under 200 `SET`s refused, but several times as many writes uncertain in a flood, and was undone again.

## The cure

There were two causes, and the figures above mix them.

**The moves.** Each costs its holders over a hundred messages, and up to 192 began on a node in one change of the map. `MovePace` now limits how many start and swap in a second.

| In `StarvationTest` | Failed requests |
|---|---|
| No limit | 94 |
| At most 4, 2 or 1 steps on a node in each change of the map | 4, 0, 1 |
| One move a second while the node is strained | 0, in each of six seeds |

The least pace is 1% of the partitions a second, which in the test is one move. We tried one move a second whatever their number, with 1% for nodes that were only slow.
It saved no request on real processes, and `lifecycle` had not grown to twelve nodes after two minutes, so it was undone.
The test now also waits until the cluster is even, or slow moves would pass it by not happening.

**Cold processes.** The script with seven JVMs on one core still fails a quarter of its requests: 1,851 of 8,580 before, and 2,081 of 8,244 with the pace. The threads' run times show why.
Failures begin some 25 s before any new shard runs. The four starting JVMs take about 60% of the core, the three old loops are left a quarter, and 144 open requests at 150 a second need a second each.
Starting the new nodes on other cores, and only then confining them, did not help (2,221 and 3,007 failed). Requests then run cold code on seven JVMs, whose compilers and control loops take half of the core.
In one such run only eight of a node's 64 partitions had left it after 45 s, so no pace of moves can cure this. It needs a cheaper start, or a client that refuses less.

`lifecycle` on twelve shared cores failed one conditional write before the pace, 7 s after nine nodes were started. With the slower pace, on eight cores, it failed 336 requests. About two thirds of them came before any of the nine served.

## Where the cores go

We sampled each thread's run time while `lifecycle` grew, on eight quiet cores. The four old loops used 2.3 cores before the join, and got 0.7 to 1.0 while the nine JVMs started.
Those took 2.6 cores for their main threads, 2 for their optimising compilers, and then up to 1.6 for their control loops. Plain requests took 50 ms at the median and up to 840, so contended conditional writes ran out of time.

A node on shared cores now lowers its optimising compiler as it starts, and not once it serves.

| The first 40 s or more of growth | Failed requests |
|---|---|
| Eight cores, before | about 190, and 60 |
| Eight cores, after | about 12, and 30 |
| Sixteen cores, after | 0 |

Each run was ended before the cluster had grown. Seven JVMs on one core still fail half of their requests or more on a busy machine, where the build from before these changes failed a third in one run.
They serve about 80 a second, so 144 open requests can't fit in 1.5 s.

# Requests that can't help

## Verdict

Five changes in the client remove most of the requests that `bench gray` and stalls used to cause. Nodes and messages are unchanged.
**The table has counts in the simulator.** On real processes they remove half of the redirects, and [don't cure `gray`](#on-real-processes).

| Change | Test | Before | After |
|---|---|---|---|
| Remember which replica votes by proxy | `OneWorkingDiskScenariosTest` | 3.5 requests a read | Under 2.1 |
| A write rests while its replica catches up | The same | 25 requests a write that has no quorum | 6.4 |
| A replica that loses calls costs more | `PacketLossTest` | 320 hedges and repeats in 12,000 calls | 0 |
| No replacements while all replicas are silent | `StalledNodesTest`, 12 clients | 2,565 replacements and 979 probes | 22 and 103 |
| A draining backlog is no queue | The same | 505 of 19,200 calls refused | 0 |

## On real processes

Three pairs of `bench gray --form short --cores 0-30 --time-scale 0.35 --keys 1000000` on a quiet machine, of a2a61f9c and these changes:

| | Before | After |
|---|---|---|
| Read p99 in ms, as the syncs slow down | 8.9, 7.5, 7.3 | 4.8, 6.4, 5.4 |
| The worst window's | 255, 42, 395 | Infinite, 35, 498 |
| Failed reads | 45, 1, 329 | **41,685,** 7, 438 |
| Write-backs for 100 reads | 2.2, 0.7, 4.8 | 13.8, 0.8, 6.0 |
| Redirects for 100 reads, in the first pair | 36 | 17 |

Failed reads follow the write-backs, which wait for the slow disk once the returning node has ended the seal. Release 0.5.0 failed up to 15,838 so.
Both builds have good and bad runs. But the changed one failed more in each pair, and three pairs can't show that to be chance.

## Stalls

All three replicas stand still for 400 ms in every 2 s, under five reads to one write, with a timeout of 1 s. The table counts the calls that failed in four stalls.

| Clients | Load | Calls | At first | No replacements | And draining backlogs |
|---|---|---|---|---|---|
| 1 | 30% | 11,520 | 237 | 27 | 0 |
| 1 | 50% | 19,200 | 1,062 | 591 | 0 |
| 12 | 50% | 19,200 | 989 | 505 | 0 |
| 64 | 50% | 19,200 | 1,020 | 298 | 0 |
| 12 | 65% | 24,960 | 2,007 | 850 | **524** |
| 256 | 30% | 11,520 | 1,336 | 126 | **4** |
| 256 | 50% | 19,200 | 3,051 | 690 | **560** |

We expected the first change to be enough. It halved the failures. Nearly all the others came after a window had taken the backlog for a standing queue, so that the stall's 400 ms counted for each step of a write.
A queue's replies get slower or stay slow, and a backlog's get quicker. So a round of replies that got quicker throughout no longer starts a limit.

**Two cases are still missed,** and both end only in refusals. At 65% the stalls leave the nodes 81% busy, and windows still find a queue. Our guess is that writes' second steps keep the delay level for a round.
Each of 256 clients makes nine calls a second, so each must find the silence by itself. Their hedges and probes add about 1,400 requests to the 1,900 that a stall holds up.
Both are refused by the clients' forecasts, which [the window of what was served](served-rate-window.md) has since replaced.

| Also tried | Result with 256 clients at 50% |
|---|---|
| Keep a call only while `mayHaveLost` is false | 5,168 replacements, since a quiet client has always asked nothing for 50 ms |
| Keep it until a later one is answered, and probe every replica | 8,500 probes, and 1,451 refusals. Probing them in turn made that 3,600 and 690 |

## A write with one working disk

The plan was to refuse it at once. That takes 2 requests in place of 6.4, and a Redis connection's later replies would not wait for it.
But nobody knows when the stopped node will vote. With two replicas that had been catching up for 3 s, it refused all 84 writes that the return of one would have saved (`WriteTest`).
It is the commit "Try refusing a write at once when two replicas are long away". Two replicas that say that they are full still get a write refused at once.

So the write waits, and asks again after half of the time that the shard has been declining, and at most halfway to its last chance.
**The cost:** a write that outlasts such an outage may end up to 0.5 s after it, where that was 50 ms.

One repeat at a time for each shard was rejected on paper. A crowd's client has too few writes waiting to share it.

## The proxy

It is remembered for each trio of shards. A client reads one partition too seldom, and one shard has trios with a quorum too. It needs no expiry, since the first read that finds a quorum forgets it.
The rule for the answer is the same as before, and `sim/teeth/proxy.txt` breaks it in the first round too. Reads of only a version don't use the memory.

## Loss

An earlier trial had the node count gaps in its datagrams. But a node can't see its replies being lost, and one client's bad link would make it look slow to all.
So the client counts, and adds 2 ms for each percent to the one cost by which it picks replicas. Loss on all its links then changes little.

Hedges and repeats in 12,000 calls, at 1,200 a second in all:

| Loss, each way | 1 client | 8 clients | 32 clients |
|---|---|---|---|
| 5% at one node | 311 to 0 | 320 to 0 | 378 to 119 |
| The same, with no writes | 206 to 6 | 362 to 39 | 437 to 148 |
| 1% at one node | 72 to 0 | 76 to 43 | 113 to 65 |
| 1% everywhere | 400 to 424 | 419 to 436 | 415 to 415 |

**The costs:** the lossy node's values are read from colder caches. A client with 40 calls a second learns too little to avoid it fully. A busy client uses TCP, which hides its losses.

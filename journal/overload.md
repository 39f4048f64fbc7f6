# When to refuse

## The problem

Two faults pointed in opposite directions. A planned growth from 3 nodes to 12 on six cores once failed 395 requests of a light
load as "busy". And under real overload the nodes hardly refused at all: requests timed out, and many writes ended uncertain.
All runs below are on one 8-core VM, with the cluster and its load pinned to the cores named.

## Refusing a light load

The growth did not fail again in four short runs on six cores, though loops reached the threshold for a moment in the two that
logged it. On three cores it failed in two runs of three, with 3,197 and 7,400 operations. A build that logged each refusing
window showed the old nodes' loops using 4 to 16 ms of CPU in each 100 ms, on about 30 writes, while they refused up to 90% of writes and
reads. They were late because twelve compiling JVMs shared their cores, and lateness alone was the test.

Ninety busy shell loops on six cores did not do the same to three nodes. Nine `dd` writers on their disk did: 20 failures in 18 s,
from a second rule that took a slow disk for a saturated one. That rule also counted the four background reads as a queue.

| Option | Verdict |
|---|---|
| Raise the thresholds | Not tried: starvation has no upper bound, and real overload would be met later |
| Compare lateness with the thread's CPU time | Not built. It needs a new clock in every loop, says nothing about the disk, and a cold JVM is slow by its own CPU time |
| Count what waits | Chosen. Refusing can only shorten a queue, so it takes 256 requests in one late turn or behind one commit, or 32 reads at the disk. A wait of 400 ms refuses regardless |

With that, the `dd` run failed nothing, and the growth on three cores timed out 3 writes in the same 130 s that had cost 7,400.

The client had its share. It may retry 3% of operations and 32 a second, which a spell of refusals spends in moments, and it then
gave up with nearly all of its second left. Waiting until the deadline would make every refusal slow, and multiply the load of many small
clients. So only the first 2 s of a spell are waited out, and only by a loop with at most 64 operations.

Eight full `lifecycle` runs on six cores, a number fixed beforehand, then failed no request in any planned change (f96b08a). The old build
failed there only once in four, so the runs on three cores are the stronger evidence.

## Uncertain writes in a flood

`faults run --faults overload --seconds 30` on six cores: two floods of 20,000 clients, each ended by killing every node. One run each.

| Build | Puts saved | Refused | Uncertain | Of those that ended |
|---|---|---|---|---|
| 01d2cac | 168,978 | 185,432 | 52,964 | 13.0% |
| Admitted writes get four times the log's queue | 183,964 | 255,478 | 26,633 | 5.7% |
| And at most 1,024 in flight on a link | 330,040 | 170,382 | 2,466 | 0.5% |

The earlier guess was that the kill caused them. Most came in the middle of the flood. Samples showed a first step of 4 to 430 ms,
and then up to nine sendings of the value, each answered "busy": the first step admitted whenever the log's queue dipped under its limit, and the
second met the same limit. More room halved that, but 13,000 writes pass the first step before the first value arrives, so no
limit on the node can hold them. The client can: a value that it has not sent can still be refused. Of the last run's uncertain
operations, all but 114 were in flight at a kill. The last build also had other changes that save CPU, so the doubling of saved puts is not all due to this.

## Queues that a node can't see

A loop reads a bounded amount from each socket in a turn. With few, busy clients its turns stay short while a second of requests waits in
the sockets. At 264,000 operations a second on three one-core nodes, they refused 1,800 a second while 108,000 timed out.

The client knows that queue: requests in flight, over the rate of replies. It refuses at once when the wait at two replicas would take a
quarter of the deadline. It does so only after half a second in which even the quickest replies were slow, so a pause or a burst is served
late. On scripted replicas at twice their capacity, every refusal is immediate and 95% of capacity is served.

That was not enough when one replica was four times slower. Latency estimates stop at 200 ms, so it got as many requests in flight as the
others, and 3,268 reads a second timed out there. It is now asked last past 300 ms: none time out, and 97% of capacity is served, not 81%.

On real nodes, with 396,000 offered to the same three (f96b08a), 311,000 a second were served and 10 writes a second were uncertain, against
156,000 and 3,900 in the run above. Changes that save CPU account for part of that.

A second unseen queue was inside the node. The engine starts 64 value reads at a time, so on a busy loop the rest wait where the scheduler
doesn't look, until their deadlines. A replica now bounds them at 256, once all have been slow for half a second. Uniform reads with a small cache,
71,000 a second offered to the same rig, one run each on one VM:

| Build | Served a second | Reads failed by |
|---|---|---|
| Before any of this (5643229) | 23,097 | Mostly timeouts |
| With the client's limits (7d645b2) | 30,246 | Mostly timeouts |
| And the bound on value reads | 43,419 | Refusals, in every sampled case |

## Debt

A rule refused writes once compaction's urgency reached 0.95. The engine never reports more than 0.9, so only the scheduler's model
had met it. It was removed rather than made reachable: debt doesn't slow reads, mass deletes would have tripped it, and a full disk
refuses values by itself.

That left a user with a folder of four times the data. With 64,000 uniform overwrites a second offered to three capped one-core nodes, writes and the prewriting of new
log took the whole disk, cleaning moved under 1 MB a second, and the log grew until whole segments died unaided. A folder sized by the docs, at 2.5 times, would have filled.

| Option | Verdict |
|---|---|
| Refuse above some size of debt | Not built, for the reason above: a mass delete would stop all writes until it was cleaned |
| Make no new log files above some size | Not built. Writes that were already admitted would wait and end uncertain, and cleaning needs the log too |
| Refuse a share that follows how far the log has grown *since* the debt became large | Built (d5e3295). It settles where writes match cleaning, and a debt that is shrinking refuses nothing |

On a saturated loop, the walk that plans a round of cleaning takes seconds and the round freed only 8% of the log. A round now takes up to half of the debt.

Three corrections followed, each found by a longer or different run:

1. The share fell only as the log shrank, so for 10 s after a flood 42% of a light load's writes were still refused. Writes within 60% of what cleaning frees now pass (309c76d).
2. When refusals paused for a second, hedges came back, and the next refusal was out of order. The scheduler is now told a tick ahead (7a4334a).
3. The first correction lost the bound, which a flood of one minute did not show. Thousands of writes are admitted before any is counted, so each tick overran its allowance, and the
   overrun was forgotten. Now it must be freed first (99f1d7c).

`bench steady --nodes 3 --cores-per-node 1 --generator-cores 5 --threads 2 --keys 1000000 --rate 80000 --distribution uniform --write-share 0.8`, one run each on one noisy 8-core VM:

| | fa83151, 3 minutes | d5e3295, 2 minutes | 7a4334a, 6 minutes | 99f1d7c, 6 minutes |
|---|---|---|---|---|
| Folder over live data, at most | 4.0 | 2.17 | 4.29 | 2.24, level |
| Operations served a second | 46,700 | 38,000 | 42,300 | 31,600 |
| Worst window's read p99, ms | 29 | 18 | 32 | 27 |
| Failed reads | 164 | 0 | 114 | 17 |

So a flood gets a fifth to a third less through. At 2.2 times, cleaning moves 0.3 bytes for each one written, and at 4 times almost nothing. The read tail is that of a saturated core either way.
After a minute's flood (`bench overload` with the same traffic, two runs), 970 and 2,430 more writes were refused, all within the first 10 s.

In two of five such runs, one span in the flood's first second was out of order. A shard's log queue filled before the node had shed anything, and a full queue takes its steps at once.
The queue now warns the scheduler at five eighths, just above where background writes back off (3ab2a95). Eight more runs then had none out of order, in 5,265 spans.

A node refuses only at a write's first step. If its two peers keep up and admit the write, it still gets its copy, and only its log's queue bounds that.

### The node that stopped cleaning

That last case hid a trap. While one rig was being filled, two nodes cleaned 26 GB each and the third 12 MB. It dropped 40% of its copies, and its garbage reached four times its data.
The rig noticed only because it waits for every node to clean before it measures.

Cleaning stood back whenever the log had a backlog, so as to leave the room to clients' writes. But the two peers went on admitting writes, so the backlog never cleared. And a log that
gets no files from cleaning must prewrite new ones, which kept it the slowest of the three. Once the flood ended, the debt was paid in 20 s.

Now, while debt is large, cleaning goes on behind a backlog, with at most 16,384 of its small records in the log (6d54fed). It still stands back when debt is small, as when a disk is merely slow.
Dropping every copy at the debt's limit would be a harder bound, and was not built: writes that were admitted just before would end uncertain.

`CleaningDebtTest.cleaningGoesOnWhileTheLogIsNeverClear` grew by 15.1 MB of 20 before, and by 4.9 after. On real nodes the trap was provoked by holding one node's compaction for 15 s, in a flood of 110,000 writes a second on
three one-core nodes with 0.5 GB each. Three 8-core VMs ran both builds, which also differ in the client's batching. That node's folder, in MiB:

| | At its peak | 30 s into the run |
|---|---|---|
| 6009581 | 2,440, 2,529, 3,243 | 1,939, 2,295, 3,243 |
| With the cure | 2,106, 2,028, 2,465 | 1,431, 1,170, 1,190 |

Only the third of the old runs was trapped, for some 20 s. Elsewhere the backlog cleared now and then.

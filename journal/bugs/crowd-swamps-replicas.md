# Overload ends in timeouts and uncertain writes, and retries keep it going

The windows on this page are replaced by [the window of what was served](../served-rate-window.md), which also cures the first seconds of a spike.

**Fixed,** but for the first seconds of a sudden spike, and for nodes that stall.

**Found by** the benchmarks ([the fleet's filling](../fleet-crowd.md), [a crowd](../crowd-slice.md), [the Redis port](../redis-capacity.md)), and on real processes by an independent tester (a model) of the core.

**How it showed.** Twelve clients with 4,000 puts each got 12,030 and 20,761 uncertain writes. A filling that retried at once kept three nodes swamped for four minutes. The Redis port timed out for two
minutes past its limit. Ordinary requests failed beside 2,000 increments a second.

**Cause.** The queue is in sockets, where a node can't see it, so only clients can refuse. They had no limit that shrinks, and their one detector, `Backlog`, failed in four ways.

1. **It is blind in a crowd.** It needs 64 of the client's *own* reads in flight to one shard. With 256 clients a second of queue is 16 each.
2. **It prices a write as one wait.** A write is admitted while the wait is under a fifth of its time, or a quarter for one in eight, but waits three times, in a queue that its own later steps lengthen.
   It sends its value if 100 ms remain, however long the first two steps took. A conditional write waits more often still, and costs about twice the messages.
3. **It counts only reads.** Reservations, stores and conditional requests are untimed. The only bound on them is 1,024 in flight on each link, which twelve clients multiply by twelve.
4. **It starts late and forgets.** It waits half a second, during which everything is admitted. Whenever it lapses, all who are retrying enter together, and miss their deadlines together.

So the replicas stay busy with first steps of writes that will never be finished. Scripted replicas that can save 1,500 writes or serve 6,000 reads a second gave this:

| Load | Outcome |
|---|---|
| 12 clients, 50 puts open each | 1,250 saved a second, none failed |
| 12 clients, 400 each, backing off 0.5 to 2.5 s | None saved in 6 s |
| 12 clients, 3,000 puts a second for 3 s | 541 saved, 1,660 uncertain |
| 2 s of that and then 750 a second, with no retries | All 750 saved in the fifth second |
| The same, retried after 100 ms | **None** saved in the fifth second, and 1,052 uncertain |
| One client, 12,000 reads a second | None timed out |
| 256 clients, the same reads for 3 s | 2,229 served, 6,168 timed out |

Whole simulated nodes on one shared core do the same. Beside 600 puts a second no read fails, and beside 600 increments 108 of 600 do.

Three more causes showed while it was being fixed.

5. **Asking again fed the queue.** A quiet client expects replies in 1 ms. In any queue it hedged, probed, took replicas for dead and resent. So 256 clients collapsed replicas that were only 90% busy.
6. **Conditional writes fed it too.** A proposer repeats its question every few milliseconds, and each copy was answered: 8,897 confirmations in one second. Prepares timed out after 100 ms, however long they had lately taken.
7. **On real nodes the longest queue is the log's.** Versions came back in 0 to 50 ms while stores took over a second. A window that went by versions alone cured every rig, and left 28,716 writes uncertain on real processes.

**Fix.** `Backlog` is gone. A client has two `Window`s for each shard, one for all operations and one for plain writes. They follow the delay of reads and of stores, less the least ever seen.

- An operation is counted from admission to its end, and weighs as much as it has steps. Only admission waits (`Entrance`), so work that has begun is finished, and a refusal costs the nodes nothing.
- A full window makes calls wait in line before it refuses them. So a mistaken limit mostly costs time. The worse of the best two voters decides, so one slow node limits nothing.
- Small windows bear more delay, which spares a light reader beside a flood. If the first cut leaves the delay as it was, that is taken for distance.
- Judging reads by their slowest replies too, and cutting writers without a floor, refused 7,252 of 12,543 requests while nodes joined on one core. So a delay under 200 ms leaves a writer about 40 writes.
- The window for stores starts at 64 writes, since what overshoots there ends uncertain.
- While a queue stands, a value or a confirmation is sent only if the time left covers what the earlier steps predict. Callers who share a conditional request and have too little time are refused first.
- Nothing is asked again while two replicas' last replies explain the wait. A slow prepare raises the rounds' patience.
- A client that holds requests back reports a long wait, so that nodes go on shedding hedges and background work.

The load generator retries at once again.

**Failed attempts.** One window for a whole client, with no line, refused a light reader's calls (331 of 600) and broke a short busy spell. Judging a value by the last reply's delay refused three times as many writes after a pause as judging it by its own steps.
A limit of 3.1 that admitted two writes of weight 3 kept 256 retrying clients at no writes saved.

**Result.** After the first two seconds, scripted replicas save about all that they can under two or five times the load from 12 clients, with none uncertain.
The tester's flood, on a busy machine, saved 21,530 writes and left 1,255 uncertain, against 746 and 19,208. Another run left 203. So that case still fails.

**Cost.** Nodes that are slow for lack of CPU now get reads and puts refused too, as in [a starved join](moves-starve-conditional-writes.md).
A stall of two replicas at once can now end in refusals where writes were served late: 400 ms at half load refuses 110 to 160 of 750 writes from 1 or 12 clients, and most of them from 256.
So can a link to all replicas that suddenly grows by 150 ms, for about a second. A new client needs a few round trips to reach a high rate of writes, so behind a stall of 200 ms its slowest write takes 377 ms, where a busy client's takes under 250.
Two disks that suddenly take over about 200 ms a sync are taken for a queue, and get as few as 8 writes at a time from each client.

**Tests.** `CrowdTest`, and in `StarvationTest` `aCrowdsWritesAreSavedOrRefused`, `aCrowdsConditionalWritesAreAppliedOrRefused` and `tooManyConditionalWritesAreRefusedAndReadsGoOn`.

**Still open.** A client learns of a queue only from replies, so what a sudden fivefold spike sends before then times out: for a second with 12 clients, and for four with 256.
`CrowdTest.aSuddenFivefoldSpikeTimesNothingOut` is expected to fail. A write whose value has been sent when two replicas stall still ends uncertain.
No window follows the log's queue for conditional writes or values of 64 KiB and more. Uncertain conditional writes with a full index, or just after an upgrade, were not tried, nor was a starved client with a hot key.

**The uncertain writes, traced.** In the tester's flood, a sample of 60 had sent their values with 250 to 680 ms left, when the last stores predicted 70 to 520. They came in a few bursts, each a stall of two nodes that shared a core.
Eleven runs left from 10 to 1,215, with the machine's other load. No margin can rule that out: a stall can begin after the value has left, and the caller must be answered by its deadline.
Taking the value back needs an answer from the same stalled nodes.

One cause was the client's own. Until a window was cut, it sent a value with less time left than stores had been taking. It now refuses that write, if a whole round of stores was slow (`CrowdTest.noValueIsSentWithLessTimeLeftThanStoresHaveBeenTaking`).
On real processes that change is lost in the noise. The tester's flood leaves from 6 to 832 writes uncertain and saves about 20,000, where 0.2.0 left 5,808 and saved 1,376.

**A burst that comes all at once** can still leave a quarter of its writes uncertain, if the logs are what is short. A window that has not been cut grows fourfold on a round whose first store was quick.
`CrowdTest.soIsABurstThatComesAllAtOnce` is expected to fail. Growing only as far as the round's slowest store allows cured that test. But cold real nodes then refused 120 to 180 of a new client's 300 writes, and not 0 to 50, so it was undone.
That is also why `OverloadTest.norAreANewClients` takes 377 ms: to take 250, a client needs a first window four times as large.

**The fault `siege`** judged no span of the nodes' shedding once clients refused first. It now adds a flood over bare links, which have no window, and the nodes reach their last step again.

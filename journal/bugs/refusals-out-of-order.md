# Requests are refused while background work still runs

**Found by** reading the promises against [the controls](../controls.md), by the benchmark of [a rebuild](../replacing-a-node.md), and by an independent tester (a model) who flooded a node with background reads.

**How it showed.** A rebuild with uniform keys failed 3,199 reads. A flood of background reads slowed `SET` to 370 ms, and the node kept shedding after it had ended.

**Causes.** In each, background work shares a limit with clients' requests, and has an equal claim to it.

| Where | Cause | In the test | Fix |
|---|---|---|---|
| A replica's waiting requests | `Votes.readInTurn` counts a background read in `Holdups` while the scheduler holds it back. At 32,768, writes are declined too | A write is declined as busy | They are counted apart, and report no full queue |
| The same | From 512, the shard reports a full queue. That holds background work at its floor, so the queue drains slowly. A read stays in it past its deadline | 600 reads whose callers left 2 s ago make a write report a full queue | The same |
| A client's operations in progress | `Context.enter` counts background and other calls alike | Background reads fill the limit, and a read is refused | Background calls are admitted only up to half of it |
| A disk short of reads | Floors keep a quarter of the room that the model finds, and never fall to nothing | At 95% of 3,000 reads a second, none is refused. With a peer to serve, 644 are in 20 s, while 4,016 values are copied. At 90% it is 97, and at 80% none | A respite: see below |

**Failed attempt.** Repair and moves got no reads for the first five seconds of a shortage. Over three seeds that ended the refusals at 90%, but left 124 to 649 at 95%. Holding them back for two seconds more left 164 to 230.
Probably the queue that repair has built by then drains too slowly on the 5% that clients leave. It also stops a backup's reads, so it was undone.

**The fix that held** adds the other half. While copying gets no reads, the node also serves the queue late instead of refusing it, up to a wait of 400 ms (`Respite`).
It begins only where a refusal would have, if both copies and clients are reading, and ends with the shortage or after five seconds. A longer shortage is the clients' own, so the floors return.
In the model no read is now refused at 95% (three seeds), 90% (two) or 80% (one). It was not run on a real disk.

**Cost.** A client can have half as many background calls in progress. At 95%, 3,296 values are copied in 20 s instead of 4,016.
On a disk that is short of reads, copies and backups can stand still for five seconds, in which reads wait up to 400 ms for that node.

**Tests,** in the table's order: `BackgroundFloodTest.noWriteIsRefusedForBackgroundReadsThatWait` and `backgroundReadsThatNobodyAwaitsAnyMoreShedNothing`,
`CrowdTest.aClientsBackgroundWorkLeavesRoomForItsOtherCalls`, and `RespiteTest`.

**The Redis port** refused commands and closed clients at its own limits without telling the scheduler. It now reports a full queue first, as a replica does (`OverloadTest.theNodeIsToldToShedOtherWorkBeforeACommandIsRefused`).
The cost is that one client's overlong pipeline stops the node's hedges for a second.

**Not shown.** The tests check counters, so the 370 ms itself was not reproduced. The failed rebuild also had its cores 97% busy, so the disk may not have been its only cause.

## Hedges

Nodes drop hedges on the word of most clients, so one client could refuse for its own backlog and go on hedging. In `CrowdTest.aClientThatRefusesReadsHardlyHedges` it sent 608 hedges after its first refusal.
A client that holds requests back now hedges only around a replica that is frozen, or whose last reply showed a queue over twice as long as the others'. That leaves 16.
Without that last exception, 4,507 reads failed late in `OverloadTest.oneSlowReplicaAmongOverloadedOnesTimesNothingOut`, and as many when reads were hedged halfway to their deadline, or replicas were judged by a round's quickest reply.
The cost is that its late reads stay late. Other clients may still hedge, since one client that is short of CPU must not stop them.

A queue that fills without warning stops hedges only as it first refuses. That keeps the order: `Pacer.reportFull` returns only once every shard drops hedges, and the refusal comes after it (`FullQueueTest`).

# Overload ends in timeouts and uncertain writes, and retries keep it going

**Open.** No cure has been released.

**Found by** the benchmarks ([the fleet's filling](fleet-crowd.md), [a crowd](crowd-slice.md), [the Redis port](redis-capacity.md)), and on real processes by an independent tester (a model) of the core.

**How it showed.** Twelve clients with 4,000 puts each got 12,030 and 20,761 uncertain writes. A filling that retried at once kept three nodes swamped for four minutes. The Redis port timed out for two
minutes past its limit. Ordinary requests failed beside 2,000 increments a second.

**Cause.** The queue is in sockets, where a node can't see it, so only clients can refuse. They have no limit that shrinks, and their one detector, `Backlog`, fails in four ways.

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

**The cure to try** is a window for each client and shard, like TCP's.

- It counts *operations*, from admission until their end, and is checked only at admission. Later steps are never held, so work that has begun is finished. A conditional write counts twice.
- It shrinks with delay, which every client of a queue sees alike, however many they are. The delay is that of first steps, less the link's least. Past a tenth of the timeout, the window is cut by a third, once a round trip.
  Otherwise it grows by one a round trip while it is full. It starts unbounded, and is first set from what is in flight, so a pause or a slow disk is still served late.
- It may fall below one, as a share of the time, or a large enough crowd overloads at one each.
- A call that finds it full is refused at once, which costs the nodes nothing. Retries then can't raise their load.
- Apart from that, a write sends its value only if the time left is twice what its reservation took. That alone would turn most uncertain writes into refusals, but would save no more of them.

The risks are refusals where only a neighbour is slow, unfairness between near and far clients, and lost throughput on long links. Each needs real runs.

**An attempt that was not kept** had one window for a whole client, cut every 100 ms while its quickest replies took over 100 ms, and the rule for sending a value. Both spikes then left no write uncertain,
and the retrying crowd recovered. But 2,536 of the 256 clients' reads still timed out. The reader beside the increments failed 331 reads instead of 108, probably because its small window was cut like the flooder's large one.
It also refused calls while the cluster grew, and broke `WriteTest.aShortBusySpellFailsNoWriteOfAQuietClient`. So a window must spare light clients, and the rule for values may need to leave pauses out.

**Tests,** all expected to fail. In `KnownOverloadsTest`: `aSpikeOfWritesIsSavedOrRefused`, `aSpikeEndsThoughClientsRetryAtOnce` and `tooManyReadsAreRefusedInTimeHoweverManyClientsShareThem`.
In `KnownStarvationTest`: `aCrowdsWritesAreSavedOrRefused` and `tooManyConditionalWritesAreRefusedAndReadsGoOn`.

**Not shown.** The Redis port uses the same coordinator, but no test here goes through the port, so that its timeouts had this cause is an inference. The 5,701 writes that failed through the shards' ports,
the 20,380 failures of a starved client with a hot key, and three older bursts were not reproduced: simulated clients have no CPU to run short of. Uncertain conditional writes with a full index, or just after an upgrade, were not tried.

# Rebuilding under the seal, in idle moments

**Verdict: kept.** Once it is up to speed, a rebuild under 95,000 operations a second copies 325 MB/s at a read p99 of 4 ms. It copied under 30.
From the first value until whole, 2.6 GB still average only about 150 MB/s, since the pace takes six seconds to rise. This replaces the rules on busy loops and slow disks in [pacing by added delay](added-delay.md).

| Change | Its own gain |
|---|---|
| An empty disk copies before it opens its term | At about the same pace, read p99 by the second fell from between 10 and 16 ms to between 3.9 and 4.3 |
| Each loop copies in its own idle moments, not until the busiest is 60% busy | With the first change, 108 MB/s overall, and every window met the objective. An earlier run with neither gave under 30 |
| A convoy yields only to delay that lasts | 124 MB/s overall against 108, with an earlier form of the rule. With no yielding at all, 153. The final rule [gives 144 to 153](figures-of-the-debts-and-rebuilds.md#a-rebuild) |
| A convoy ends at the head that its first rider met | Not measured by itself. It bounds the ride of a busy partition |

## The limit

| | For each MB | At 250 MB/s |
|---|---|---|
| A source's loop: listing, reading, checking, sending | About 4 ms | A quarter of each of the four loops that ship |
| The new node's loops | About 7 ms once warm | Under half of its four loops |
| The disk, which the rig's nodes share | 2.1 MB read, since half of a log is garbage, and 1.5 written | 900 MB/s |

The first row is from counters on one-core nodes, and the second from the busiest loop in the unthrottled run below. Values go to files that grow, so only the log of their keys is prewritten.
Unthrottled, the rig copies 400 to 500 MB/s. So the hardware was never the limit, and the pace and the tail were.

## The trial

`bench/pace-trial`, in the commit "Add switches for a trial of rebuilds' pace", ran `bench rebuild --form short --cores 0-30 --time-scale 0.1 --keys 2500000` once for each row, on a quiet machine of 32 cores.
The rows marked * ran on a second rig, whose host withheld twice as much CPU. Only the first row of each rig had sources whose shipping code was cold.

| Variant | MB/s: overall, and once up to speed | Read p99 by the second meanwhile, ms | Worst window's p99 |
|---|---|---|---|
| Idle moments, and a cut for each slow window on the disk | 108; it swings from 90 to 200 | About 3 | 4.0 |
| * A cut only if four windows of eight are slow in any way | 124; 240 to 320 until a cut | 3 to 11 | 5.0 |
| No cut for the disk or for clients' tails | 153; 320 to 330 | 3.9 to 4.3 | 4.0 |
| * The same, with the term opened first | 137; 230 to 280 | 10 to 16 | 12.2 |
| Unthrottled | About 250; 370 to 500 | 3.7 to 9.3 | The run was cut off |

Single seconds of 7 to 11 ms also occur with no copying. They are probably the collector's pauses.

## Copying before the term opens

An empty disk used to end its peers' seal at once. They were then two replicas without a seal for the whole rebuild, which is the slowest state: each read that finds them apart waits for a write-back.
Clients also asked the new node, and were redirected 11 times in 100 reads. On one-core nodes the write-backs were 250 a second, and are now about 5.

[A good disk](returning-and-healing.md#1-reserve-list-then-open) already lists before it opens its term. That page kept the values back for two reasons.

| Reason | Answer |
|---|---|
| A copy that is sealed out may take a version only if both others have it | That guards against a restart through the seal, which would not ask the copy. The reservation has ended the seal on both. So a restart needs a new term, which reaches this replica, or a new seal, for which the pair pull each other. `Ingest` asks that both have answered the reservation, and that the source showed it when it was read |
| It gets no writes while it is out | A convoy ships every listed value anyway. The last pull takes those of its last three legs |

Only a convoy goes ahead, since its pages carry no stranded reservations and no chains' positions. The term opens within the partition's turn for its last pull, so few partitions are unsealed at a time.
An empty copy that has missed purges has nothing to sift, and counts as sifted at once. One with items opens its term first.

**It costs purges up to three minutes,** since they need the fence. A longer rebuild then goes on as before, with the slower reads. A pair that is short of room is not kept waiting.
No message or saved field is new, and the step waits for the cluster version, as the listing does.

## The pace

The old rule eased the ceiling whenever the node's busiest loop had been 60% busy for 100 ms, and clients alone do that. At 80% it [had missed the objective](added-delay.md#what-lost), but that was without the seal.
`IdleTime` goes by the last 2 ms of the loop's own clock. So it adds nothing to a backlog, and one hot loop doesn't hold the others back. Only 80% was tried.

Behind a convoy's reads, one window in ten had 2% of the clients' reads over 2 ms, and no harm came of it. Each cut the ceiling by 30%, and slowed its growth for two seconds.

| What lost | Why |
|---|---|
| Twice the growth until the first cut, like TCP's slow start ("Double copying's growth until it first has to yield") | On a model of the Slice's disk, the worst window's read p999 was 30 to 36 ms in each of eight seeds, against 9 to 15 |
| No quick cut for small reads either | On that model 5 seeds of 24 missed a window, against none. With the quick cut, each seed has the same tail as before |
| A cut after two slow windows in a row, or a cut of a tenth for each | No better than none, in eight seeds |
| Compaction's slices count towards a turn's 128 KiB | No worse over 24 seeds, but it changed which of them miss in `ReadLimitTest`'s bursts. Nine do either way, when a limit is tested during a burst. Two cures for that gained nothing: ending the test at a stall in a burst, and raising the limit on reads less |
| Shipping from every shard of each source | Not built. It halves a loop's load, but reads each log twice |

**The cost** is at a cap on bytes that a convoy meets for the first time. On the model its worst p999 is 19.5 ms on average, against 18, and 10 seeds of 24 miss one window, against 7.

## What is left

- **The start and the end.** The ceiling doubles in a second, from 14 MB/s, and a cap gives no warning. The last three seconds are the slowest shard's, and the comparisons with the second peer.
- The first value comes 23 s after the kill. Most of that is the rehearsal, which does not cover a convoy. Copying during it was not tried.
- A node that is restarted on a slow network gains nothing here while clients' tails make its peers shed hedges.

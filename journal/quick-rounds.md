# Quicker rounds

## The problem

`HSET` with an expiry is a write of the main job. It took eight round trips: versions, value, request, prepare, confirmation, pin, proposal and commit. Three were synced, and five carried the value.
Three one-core nodes were saturated by the standard mix as hashes at 15,000 operations a second.

## What changed

| Change | What it saves |
|---|---|
| Commands that nearly always change the key skip the read, and the promises stand in for it (C12) | Two round trips, and the value's trip to the client |
| A promise leaves out the item and the record if the proposer has as much | Two copies of the value, and a disk read on each replica that does not cache it |
| A pin leaves out a value that both promises hold | Two copies on the network, and three in the logs |
| Pins and traces are acknowledged from the log's queue | One wait for a sync. On an idle log the proposal still waits for the commit that the pin began |

That leaves six round trips, or five without an expiry. Two are synced, and two carry the value.

The read did four jobs: it admitted the write, waited for failed plain writes, settled an expiry, and gave the mark by which a lost receipt is noticed.
The round does not repeat the first three. It only checks that there is nothing to do, and otherwise sends the request back to read. The mark comes with the question that the coordinator confirms.

## What it gained

`bench capacity --form short --no-search --hashes --rate 15000 --cores-per-node 1 --generator-cores 5 --keys 50000 --set partitions=512`, one run each, on a shared disk. The second ran under a profiler, and has half an hour of other changes too.
The four changes were not measured apart.

| | Before | After |
|---|---|---|
| Datagrams for each operation | 6.5 | 4.6 |
| Write p99, ms | 745 | 225 |
| Read p99, ms | 47 | 24 |
| Failed requests | 99 | 0 |

**The nodes are saturated in both runs, so the target is missed.** It was half the capacity of `GET` and `SET`, which took 92 µs an operation at 24,000 a second on the same rig. Hashes took 197 at 15,000.

`bench conditional --form short`, cut down to two-core nodes and 16 clients on a noisy machine, failed no request, and missed its 20 ms: p99 was 28 ms when calm, 38 as a node died, and 258 as it returned.
A cell of 1,000 drivers took 1,000 `GEOADD`s a second with a p99 of 43 ms, and its `GEOSEARCH` had 4.5 ms.

The profile of the hashes is flat. Decoding peers' messages and learning their standings take 9% of a node, the log's commits 16%, and planning a round under 3%.

## Not built

| Idea | Why not, or not yet |
|---|---|
| No confirmation | It is what keeps a late request from undoing a later write, with no clock. It also makes most failures refusals |
| Send all steps but the commit to one peer, and hedge | The next to try: 12 messages reach nodes in place of 18. A stalled disk then costs a hedge's delay |
| Steps that carry a stamp in place of a whole standing | Worth perhaps a tenth. Steps would no longer spread a new fence |
| Let the pin ride on the prepare | If the promises then show another base, two different pins have one rank |
| A promise that is kept between rounds | Plain writes ignore promises, so a round must still ask two replicas. Only hot keys would gain, and they share rounds already |
| Answer after the proposal, with one sync | Reads would have to wait for open records, and a busy key always has one |

## The model

The one-key model was given unread requests, and pins that are unsynced or have no value. It found nothing in 10 million schedules, 2 million of them with every fault.
It catches a second mark, and a tombstone that becomes durable before an earlier pin.

It is too weak for three other flaws: a promise that does not wait for a pin, a fence that is saved before one (4 million schedules each), and a pin without a value on a replica that lacks the base.
A scenario covers the first. The other two rest on argument. The model has no reservations, traces or bare promises, so scenarios and seeds alone check those.

## What went wrong

The proposer's own promise was at first bare too, so no two promises made a quorum. Every round failed once and then succeeded the old way. No answer was wrong, and only scenarios that count rounds or stop reads showed it.

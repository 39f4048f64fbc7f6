# A coordinator for a client that sends little

## The problem

Every estimate in the old coordinator was made from a client's own requests: a disk's speed, a shortage, a replica's warmth, whether it shed hedges. One of 256
clients sends a shard about 100 requests a second, and learns each of those after the harm is done, and 255 others learn it again. The estimates had also grown modes
(cached-only reads, spare values, two tables of flux), and the quorum rules lived in the same classes as the retries.

## What replaced it (138f422)

| Before | Now |
|---|---|
| Votes and retry state in one `Seat` | `tally` has the rules, and no time, link or constant |
| Five signs of a struggling replica, inferred by each client | `Load` on every reply, from the shard's own `LoadMeter` |
| A guess at whether a value is cached, and a cached-only mode | The request says how long the disk may take. The replica, which knows, leaves the value out and still votes |
| `Hedges`, `LostCalls`, and a rule of their own for writes and scans | `Overdue`: late is hedged, and dead or lost is given up |
| Two quantiles | One, of waits with the disk taken out |
| A budget for spare values | None are asked for while disks are short |

The review's cost was loop wait plus the chance of a miss times disk wait. The chance is not needed: the replica applies the disk's term only on a real miss.

It did not come down to a handful of constants. `tail` and `quorum` have 55 named ones where they had 69, units, sizes and bounds included, and the meter has 8.
Two budgets remain, since hedges must be a share of reads while a client that only writes still needs retries. `Backlog` and `BusySpell` remain too: a queue in a
socket is the one thing that a replica can't report.

## In the model

`ChoiceModel`, as in [replica choice](replica-choice.md), with a quarter cached. Cells are p99 / p999 in ms, one seed each. The first row is from [hedging](hedging.md).

| | Stalls of 10 ms, 4 clients | Stalls, 200 | One slow disk, 200 |
|---|---|---|---|
| The old coordinator | 1.1 / 2.5 | 1.5 / 4.3 | 2.0 / 4.2 |
| As first rebuilt | 13.4 / 32 | 2.6 / 12.2 | 1.1 / 1.7 |
| All that one stall held up counts as one sample | 5.6 / 22 | 2.4 / 11.5 | 1.1 / 1.7 |
| No peak is held against a replica | 1.3 / 2.6 | 1.5 / 6.0 | 1.1 / 1.7 |
| A hedge's disk must promise a third of the wait, not all of it | 1.0 / 2.1 | 1.3 / 9.5 | 1.0 / 2.8 |
| A hedge that came back without its value may be repeated | 1.1 / 2.2 | 1.3 / 3.8 | 1.0 / 2.5 |
| Half the wait (a39b91d, chosen) | 1.0 / 1.9 | 1.3 / 3.5 | 1.1 / 2.0 |
| That, without hedges | 1.0 / 9.6 | 2.7 / 9.8 | 1.0 / 14.2 |

So the replica's word halves the tail with a slow disk. And a client should not remember a stall at all: it is over by the time it is seen, and the reads that it
sends to cold caches cost more than the next stall, which a hedge covers.

## On real nodes

Three nodes of one core and 256 clients, on an 8-core virtual machine, one run each. The nodes' cores were mostly busy, so the tails only compare.

**Hedges now earn their keep.** In `bench pause --form short --rate 10000 --versus hedging=off`, over each client's alternate seconds, p99 / p999 was 4.9 / 10.8 ms with hedges and 6.4 / 15.7 without, for 4.4% of reads.
A dense client [showed nothing](hedging.md#on-the-capped-rig), because its other requests reveal a stall within a millisecond. A quiet one meets each stall with the read itself.

Another 6% of reads were late and found no token. The threshold sits below its quantile, since very quick replies pull it down so that it recovers after congestion. So the upper half of the budget goes to reads that are
barely late, and the reserve to those that have waited twice as long. A threshold that follows the budget was not tried.

**A crowd amplified a brownout.** `bench brownout --form short --rate 20000`, with every disk at a tenth:

| | Value requests a read | Resends for 100 writes, whole run | Failed operations |
|---|---|---|---|
| As first rebuilt | 1.155 | 48 | 73,274 |
| 2201c09 | 1.060 | 0 | 0 |

A client reads a key too seldom to learn that it is in flux. So while disks are short, second values are paid from the hedges' budget, and versions are read first while it is spent. And each client may retry 32 times a second
whatever its load, which for 256 was every write that took 50 ms. A request now waits for a short disk until half its time is gone.

The dense client spent 19.0 µs an operation at 408dd5c and 21.3 at b225448, against 19.5 both times for 0dce02a, at 70,000 ops/s, generator included. Single runs can't show that it lost under 5%. Two fifths of its profile there is system calls, and three tenths the coordinator. It still allocates
its seats, calls and replies for each operation, and the aim of 4 µs was not approached.

## Wrong guesses

- **Only versions need timing, since the replica states its disk.** Under overload one replica came to be asked only for values. It then showed no queue, drew all the values,
  and every read timed out. Values are now timed too, less the stated disk wait (0674d37). Relaying had hidden this, and `OverloadTest` found it when that was removed.
- **A stated disk wait should delay the hedge.** That put 3 ms on the reads that a newly slow disk catches. It now delays only the blame for silence, and only for three calls.

## A saturated loop

The loop took every waiting call in one task. Thousands were then started and late, each with alarms and cold state, so the backlog raised the cost of an operation, and the
timeouts named replicas that had answered long before. Now it starts 512 in a turn and reads its sockets between. The rest wait where they cost nothing, and new calls are refused on their
own threads while that wait is a quarter of their time. A refusal also filled in a stack trace, which said nothing of the caller. An operation adds up how late its own alarms rang, and blames
the loop if that was half of its life.

`bench spike --through java --clients 1 --threads 1` offered one loop 400,000 ops/s for 3 s. It served 209,000 a second, and 0dce02a 79,000. That is one run each, side by side on a busy 32-core machine, and the nodes differ too.

## A large value that never seemed lost

A fault run that grew a cluster to twelve nodes on eight cores had one read of a large value refused at its deadline, with the third replica never asked. A value counts as lost only once it could have come
at 2 MB/s, which for 4 MiB is past the deadline, and a busy replica's hedges are denied. A unit test with hedging off gives the same error. So a read that is halfway to its deadline now asks one more replica, from the retries' budget,
and leaves the first request open. Giving the first up instead would waste a value that is nearly here on a slow link.

## A large write that never ended

The same fault run had left two large puts uncertain. While a partition is between members it has two voters, and every new map voided such routes, whichever partition it changed. An operation then starts over,
and a write sends its value again behind the copy that is still leaving. A growing cluster has several maps a second, so a write that took longer than the gap could never end. A unit test with maps 20 ms apart and syncs of 30 ms gives the same error.

A route now lasts until its epoch or its voters change (12d7015). A move still changes the epoch three times, and each change voids the acknowledgements so far. So a large write keeps waiting for the copies that are under way, and asks a replica
that has answered only for its version. A vote shows only what is durable, so one at or above the write's version says all that an acknowledgement does.

That was not all. Two `lifecycle` runs side by side on 8 cores, with seeds 15 and 21, failed 30 and 9 requests while growing before that change, and 23 and 7 after it, small ones included. The first nodes' loops had run for 33 s and waited for a core
for 166, while the optimising compilers of 26 JVMs took 424 s. Only nodes with cores of their own had lowered that compiler. With all nodes doing so (bdc2928), the pair failed 0 and 3.

Those three were large puts through Redis ports, which have 1.5 s. A large value takes dozens of turns of each loop on its way, so that it never holds one, and on a starved host that is too long. Nothing was changed for that.

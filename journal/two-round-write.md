# A write in two round trips

## The problem

[Reservations](bugs/failed-write-outranks-later.md) keep a failed write from undoing a later one, but they made a write three round trips and 16 messages.
In the standard mix, a crowd's writes then sent 44% of its packets.

## Options

| Option | Verdict |
|---|---|
| The client guesses a version from its clock, and replicas reserve it if it is high enough | Ran as a throwaway on 0.3.0: 9.7 datagrams a write, for 15.4. Not finished. Counters that follow a clock pass the saved ceiling every 16 s. Guesses from a fast clock must be refused, and those from a slow one miss. Upgraded folders and accepted losses have counters far above any clock |
| Each replica reserves one more than the partition's highest reservation | Not built. Any two overlapping writes of a partition would differ, unless they asked the same two replicas |
| Each replica reserves one more than the key's own highest | Not built. A lapse goes by counter, so it would end the live writes of colder keys |
| Each replica reserves a range | Not built. Conditional writes wait until a key reaches its reserved version, so that must be exact |
| **Each replica reserves one more than the key's highest, and than the partition's highest *store*** | Built (83074648) |

Stores go to all three replicas at the same moment, so any two agree on the highest, whichever writes they were asked about. Writes of different keys may share a counter.
If the two proposals are equal, two replicas have reserved that version under one stamp, which is all that the old second step showed. If not, the write takes the higher and reserves it on a second replica, for 14 messages.

The first write of a partition after a start takes the longer way, since the restarted replica resumes from its ceiling. That write's store brings the others level.

## What had to come with it

A replica now reserves before it knows that the write will go ahead, or with which version. A reservation with no value holds up the key's conditional writes until it lapses. So reservations are kept for each write, not each key, and two more things end one:

- A write that is refused sends a *release*.
- Any stored version of the same writer ends it, even a lower one. A hedged write leaves such a proposal on the replica that answered too late.

Past 16 for one key they are merged, and a merged one must be passed or lapse. A lost release also leaves one to lapse. If a member is sealed out first, it is stranded like any other.

## What failed

I first gave a write a weight of two steps in the client's windows. Two tests of overload then ended with 22 and 28 uncertain or timed-out writes. It keeps its weight of three, so a link must still be crossable three times within the timeout.

Those tests offer multiples of the replicas' capacity, which had risen from 1,500 writes a second to 2,400. At the new rate one write in 14,400 still ended uncertain, where the queue was in the network.
My reading is that one slow reply can't tell a pause from a queue. Wider margins left one or two. Taking the third step after *every* slow first step cured that test, and left 177 in another.
So a write takes it only if its first step used a third of its time and no queue is known yet.

A seal at first marked every reservation as merged. So a late proposal that was stranded before its value came outlasted that value, and an acknowledged `SET` held up its key's conditional writes until the absent node was back.
Now a stranded reservation keeps a *sole writer* bit, in saved states and listings. It is set only while the replica knows of no other writer of the key, and merging two writers clears it.
Ending such a reservation is safe: a write stores one version, no writer is used twice, and the replica now holds that version. A state with no bit reads as merged.

Two cases still waited, [until releases were made to last](bugs/release-after-a-seal.md): a lost release, and a late proposal whose key was written again before the replica got the value. Neither survivor can tell these from a write that only the absent node has stored.

## Tests

A throwaway that ignored the key's reservations had passed every scenario and 600 seeds. `LaterWriteScenariosTest` was written first: its failed writes have the faster clock, are known to only one of the later write's replicas, and have not lapsed.
The breaks are in `sim/teeth/later-writes.txt`.

The rule was tried in [the model](../docs/internals/simulator.md#the-protocol-model) before it was built. It held in 10,000,000 schedules with every fault, and each of six flaws in it was found within 25,000.
The model has no lapses and no seals, so those rest on the simulator. Its one false alarm was its own read, which took a median of four replies during a move.

## Measured

One run each at 83074648, with 256 clients at 60,000 ops/s, three one-core nodes, 200,000 Zipf keys and 512 partitions (`bench capacity --no-search`). For three round trips, the same build's client named no writer.

| | Three round trips | Two |
|---|---|---|
| Datagrams an operation | 5.74 | 4.87 |
| Separate requests to reserve, for 100 writes | 298 | 9.5 |
| Client CPU, µs an operation | 55.0 | 52.6 |

So about 5% of writes take the third step. **The runs say nothing of the nodes' CPU.** The machine was so busy that their cores were full in both, at 49 µs.
Both missed the read objective: p99 was 17 and 7 ms in two windows with three round trips, and 17 and 31 with two, when 0.18 cores were stolen. The throwaway, with the same messages, had saved 9% of a crowd's server CPU.

# What a conditional request carries, and what comes back

**Partly superseded** by [answers in receipts](answers-in-receipts.md).

The rules say that a request may hold many commands, and that a receipt keeps its answer. They don't say what an answer is. Every round
writes all of a key's receipts again, so their size decides what a hot key costs.

## The answer is the state that the request found

| Option | A receipt for 256 increments | Why not |
|---|---|---|
| One answer for each command | About 2 KB by count, and with `GET`s up to 256 values | A record of 1,024 such receipts would be megabytes |
| The state found, on which the coordinator replays its commands | About 70 bytes | Chosen |

The second needs the commands to be one pure function of a state and a time, which both sides run. The time travels with the state. That also gave
transactions for nothing, since a transaction is a list of commands, and gave the simulator's checker its model.

A value is left out if no command reads it, or if it is the version that the coordinator has just read.

**A wrong guess.** At first a receipt simply dropped a value over 256 bytes, on the idea that only a dead proposer makes anyone read a receipt.
The first test on real nodes disproved that: with no fault, a compare-and-set of 1 MiB ended uncertain, with its answer dropped. An outbid proposer, or the second one that a
slow request is sent to, answers from a receipt too. Now a receipt keeps the value's SHA-256, and the coordinator looks for it among the
value that it read and those that it expects. If it is none of them, every comparison failed. What stays uncertain is a command that must
return a large value, or an append among comparisons, when another write came between its read and its round and the round was repeated.

## A time in the past

`EXPIREAT k 1` followed by `INCR k` in one request must count from zero. The first version removed the key if the time was below the round's
clock. But that clock is the later of two replicas', and one that is cut off shows its own, so a single fast clock could have removed a key early.
Now the commands compare no time with a clock. The coordinator turns a time into "already over" if all the clocks in its read have passed it,
and that is at least two. A time that passes in between is left to ordinary expiry.

## Whom to ask

Sending a request to two replicas is safe but slow, since they outbid each other. Reads pass over a replica after 1 ms of silence. With that rule,
coordinators would disagree about the proposer all the time. So a request starts at the replica that caches the slot, skips one only after 4 ms of
silence, and leaves one that has the request after 50 ms. A round's silence doesn't tell a slow disk from a dead node, so from 8 ms on the proposer is asked for a version,
and left if it doesn't answer that in 8 ms more. These figures are the read path's own thresholds, and were not tuned.

The read asks two replicas to admit the write before it asks for the value. Asking for the value at once would save a round trip, but then only one replica would
have admitted it, and a full disk would turn a clean refusal into an uncertain write.

## Sharing

Callers of one key share the coordinator's next request, and so do a connection's pipelined commands. On three local nodes of a busy machine, so not as a result,
`redis-benchmark -t incr` gave 193 a second with `-c 1` and 11,400 with `-c 256`, and the counter was exact.

Each append copies the whole value on a replica's loop. 1,024 of them on a value of 1 MiB would take a gigabyte, so one weighs as much as 32 other commands.

## Two scripts

Superseded by [scripts.md](scripts.md).

django-redis increments by `EVAL`. On any error it reads and then writes, which is how it counted 800 increments as 204. `INCR` alone would not have changed that.
A Lua interpreter would be a large part to build for one line, so `EVAL` recognises those two scripts and refuses all others. A release of that
library that rewords them would bring the loss back, and so the docs name the version tested.

## Checking histories

The plain checker relies on every write replacing the value. For keys with conditional writes, a second one searches for an order in which every
operation finds what it says. Uncertain writes are placed only where something can't be explained without them. With dozens of them, the sets that lead to
one state were too many, and the search gave up on 10 of 20,000 seeds. Following one way to each state first, and more only after a failure, decided all ten, as linearizable.
It passes a history only with a whole order in hand, so narrowing can't hide a fault.

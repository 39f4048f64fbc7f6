# The chain's home and second

**From cluster version 5, changes of one key go through their slot's chain, with one sync on their path.** The load as hashes holds 12,600 ops/s a core, where rounds held 1,800. The aims of 14,000, and of 1.5 `SET`s of CPU, are missed.
[The storage](chain-storage.md), [the model](chain-model.md) and [lost entries](chain-lost-entries.md) have their own pages, and [the manual](../docs/internals/conditional-writes.md) has the rules.

These are single runs of one build, before requests were released, on an idle machine with 32 cores. The figures of rounds are from other runs.

| Measure | Rounds | Chain | Aim |
|---|---|---|---|
| Capacity as hashes, ops/s a core | 1,800 | 12,600 for 10 s. At 14,000 reads met the objective, but write p99 was 22 to 25 ms | 14,000 |
| CPU of `INCR`, in `SET`s of 62 µs | 5.7 | 1.85 | 1.5 |
| CPU of `HSET` on 1 KB | 6.5 | 2.4 | 1.5 |
| `INCR` alone, in `SET`s of 1.03 ms | 2.0 | 1.26 | 1.3 |
| One hot counter, a second | 15,000 | 31,700 | 30,000 |
| `INCR`'s p99 through a kill, and a restart, in a later build | 103 to 303 ms | 20.0 and 18.5, with no failure | 25 |
| `SET NX` that fails, a second | 8,400 | 25,000 | 28,000 |

The first row is `bench capacity --form short --no-search --cores 0-30 --keys 200000 --hashes --warm-up 25 --hold 10 --within 65 --rate 168000 --step 0.9`. A later build held 11,300 a core, while the host withheld 24 s. The others are of three nodes with one shard, through 192 Redis connections.
`bench conditional` on 300,000 keys, with a warm-up of 12 s and no rehearsal, failed over 400,000 reads with rounds and with chains alike.

## What each change gained

Three nodes of one shard and 512 partitions took `HSET`s on 5,000 hashes of 1 KB, through 192 Redis connections. The machine was busy, so trust the ratios. CPU is the sum over the nodes.

| Build | `HSET`, µs | `SET`, µs | In `SET`s |
|---|---|---|---|
| The first draft | 590 | 115 | 5.1 |
| Light messages and memory | 193 to 258 | 94 | 2.1 to 2.7 |

The second row is several changes, which were not timed apart. These are their shares of the first draft's profile:

| Cost | Share | Cure |
|---|---|---|
| A standing on each of six messages: building it, Protobuf, and learning from it | About 30% | A message carries the stamp's fence, as a coordinator's does, and is written by hand. A replica that sees another fence sends its news |
| Lookups in trees, and in objects that each slot kept | About 13% | A home exists only while it has work. An idle slot is one object, found in an array |
| Receipts and recent entries as objects, each dropped seconds later | About 5%, and the collector's copying | Bytes in two rings for each shard. Only a repeat looks for a receipt, by walking back |
| The tree of states in the memtable | 3% | A hash table |

Asking a busy key's requests ahead, together with `Turns` and the timers, took the load as hashes from a write p99 of 19 ms at 140,000 ops/s to 17 ms at 151,000.

The remaining cost is flat. A hot counter, whose requests share entries, still costs about one `SET`. That is the Redis front, the hand-over and the question. The entry costs another.

## Where it departs from the first design

| First design | Built | Why |
|---|---|---|
| Every reply carries a ticket, which a request quotes | The home asks the coordinator. On a busy key it asks at once, and the word counts while only that home writes the key | Clients of 0.5.0 must be asked anyway, and tickets go stale on just the keys where the wait hurts. On a quiet key they would save two messages of ten |
| The home runs a slot's requests as it offers them | A drafter for each key runs them, and the home offers the drafts that are ready | A script, a cold value or a slow coordinator then holds only its own key |
| A client gives its request a time of birth | The home gives it the next position, inside the mark that the coordinator echoes | No clock counts, nothing is saved, and no message changes |
| An upgrade fences each partition, closes its records, and then switches | A slot's first entry that names a key is its switch (S14) | Positions are saved and copied already |
| `FLUSHDB` puts an entry in each slot | A replica that has listed for a flush refuses drafts from before that (S15) | It needs no disk, and works for a client of 0.5.0 |

## The switch

A model of one key, with rounds and entries under lost and late messages, checked that no version gets two values. It had no crashes, seals or purges.

| Rule | Failed schedules of 100,000 |
|---|---|
| As built | 0 |
| A replica with a claim still takes steps of rounds | 5,538 |
| The home may have an open record | 879 |
| Home and second need no equal records, only no open one | 27 |

Equal records alone were too much to ask. Each replica purges up to a mark of its own, so a pair could differ for as long as the third was down, and then refused changes. Cursors past each other's last record now do as well.

The last row was the surprise. A round's commit may have reached only the home. A later pair without it would then give that version a second value.

Two other switches lost by reasoning. If each key switches by itself, a change that alters nothing leaves no mark, and a lone open record is adopted after it. If each replica retires from rounds by itself, one that has retired can't help its only living peer close a record.

## What the seeds and the older tests found

| Fault of the draft | Shown by | Cure |
|---|---|---|
| A home whose clock was up to 200 ms slow **shortened a life.** A round took the later of two clocks, but a home picks its time before it hears the second | 8 of 1,000 seeds | S16. A tolerance alone would have weakened the promise, and with none nearly every offer comes too late. So the home aims ahead and waits that out, as Spanner does |
| A claim kept rounds from closing a record, and that record kept the claim from being closed, **for ever** | 4 of 500 seeds, once they began at version 4 | An empty entry does not switch |
| The last winner of a slot won for ever | `RivalProposersTest` | `Turns` |
| Fixed timers made an overloaded home repeat itself, and nothing bounded the drafts under way | `StarvationTest`, `LateLoopsTest`, `HeavyRoundScenariosTest` | Timers follow the measured steps, and drafts take the rounds' lanes |

Reading found six more:

- A home that had missed a round could give that version **a second value,** for a request that was read first. The second now compares the key's record.
- So could a draft from before a round's result, in a slot that had not switched.
- With two replicas down or full, a change was confirmed and so ended uncertain. It is now sent back to read. That still happens in the moments before the home knows.
- A home asks before it hears a second, so what only the second knew, such as a failed write's reservation or a disputed clock, ended a request uncertain where a round refused it. The home now releases such a request. A client of 0.5.0 can't be told so.
- A request that was read first was refused if its key had changed, so locks of 0.5.0 clients failed under contention. Replicas now note where they showed a version.
- A home gave up its claim when a second refused for its records, and then sent the same offer to the other peer.

## Tests that were changed

- The check of an accepted loss spares a key that an open proposal may delete. It now does the same for a seconded entry that no disk has and a running node remembers (`Intents`). Two seeds of about 5,000 had failed so, and the one that was traced was an uncertain delete.
- Two scenarios gave `accept-loss` while the good node was still opening its store. The command then covers no partition. They now wait for that node.
- Scenarios that stop a step of a round are founded at version 4. Those that assert only what clients see run both ways.
- The scenarios of a watch across a loss first required the next append to get the lost version. A chain now avoids that, so only their runs in rounds require it.
- The scenario of a birth past undone entries cuts the power of two nodes, which now ends the request. It has `snapshots = never`, so that the repeat still runs.
- A standby's seeds allowed a switch only to end for lack of time. It may now also find the standby silent, but only within a second of a partition's having no quorum, and is then run again.
- A leap (S17) hid other rules from their breaks, in scenarios that restart two nodes without proof. Six more of those now have `snapshots = never`, and one makes leaps before its purges. The two older leaps after a loss are now doubled, so their breaks are known misses.

A shifted seed also showed a deadlock that owed nothing to chains. A shard that had once been starved stayed aside while its index was full, so nobody sealed out a second starved member, and no purge made room. It now returns once it lacks nothing (`OwnFitness`). That seed has shifted again, so the rule needs a scenario of its own.

## Wrong guesses

- **Receipts alone tell a repeat.** Nine rivals on one key pushed each other's births past the few receipts that the scenario keeps, and some ended uncertain. A home that has held a request through every entry now knows that it is new.
- **A ballot shows every new fence.** A seal keeps its rank, so a home that was sealed out could still be seconded. An offer now carries the stamp's fence.
- **A request can't be applied before the next position.** That position may be only in memory. A tester crashed home and second before their syncs, the repeat ran below its birth, and the next repeat missed its receipt: **one increment counted twice.** No seed had shown it, and the model still gives births by time. A home now fills the chain up to a birth first.
- **Asking for the log's head changes nothing.** It makes the store save its opening. Asked at each start, it shifted every seed, and three tests failed. Two of them expect an outcome that their scripts do not force: `SealScenariosTest.aSealThatComesBackWithAnOldDiskIsNotTrusted` and `FullClusterTest.soShouldDeletesOfKeysThatAreAsLongAsTheirValues`.
- **Halving the syncs makes a change cheap.** The first draft cost as much as a round, in messages and cache misses.

## What is left

1. **Run 20,000 seeds in each mode.** Since the last cures, 2,900 new ones have passed: 2,000 conditional and 900 plain, 800 of all these with changes of members. Also time plain `GET` and `SET` against the build before chains (aim: within 2%).
2. **Speed.** Tickets would save a quiet key's question. A write that changes nothing still takes an entry, a sync and a copy of its value. To answer it from memory, two replicas must void their rivals' drafts, and the coordinator must take that answer only if it has confirmed nothing.
3. **A change can end uncertain where a round was refused or succeeded,** as the guarantees now say. That is so if two of its nodes fail, since a home asks its coordinator before it hears a second. It is also so for a client of 0.5.0 that only the second holds up, which knows no release. A question to the second before the confirmation would cure that, for one more exchange.
4. **A busy key is served only just where a quiet one is.** `StallsTest` passes, but a shift of its timing failed 2 of 400 increments. A call still waits for its client's earlier request.
5. No test shows that a home keeps its claim while a refused offer goes to the other peer.
6. [The corners of a lost entry](chain-lost-entries.md#what-is-left). **One rule in `SlotLog` might replace most of S17: an entry becomes items and a position only once two disks are known to hold it.** This is argued only.
   - Home and second each log the entry as an intent, with its ballot, at the same time. The caller still waits for one sync. The mark that applies it goes with a later batch.
   - What one disk alone holds is then only an intent. Nobody reads or copies it as a result, and if its disk returns, a later ballot outranks it. Whatever was shown outlasts one lost disk, with its receipts and its switch. That is why rounds and Raft have no such corners.
   - The engine must log items without showing them. A read of a changing key must close the intent, or wait for the peer's word of its sync. That wait is why [a like option lost](chain-lost-entries.md#what-lost), and it was never measured. Try it in the model first, with disks that return.
7. S11 to S13, and the part of S7 for reads of several keys, are only modelled. Entries of one key's changes don't need them. Their flaws have no breaks yet, nor have `VOID_BY_AGE`, `VOID_BY_PURGE`, `SKIP_LEAVER` and `LENIENT_TO_ALL`.

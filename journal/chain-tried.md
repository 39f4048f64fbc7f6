# The chain, tried on real processes

**Aimed scripts showed four faults: one double apply, one lost write, expired keys that returned, and a seal that did both of the last two with no disk lost. Each script passes since its cure.** Random faults found none of them.
The tests were written by models that had not written [the chain](chain-home.md). They ran on a busy machine, so only answers were judged.

The last three have one root. For a moment, only the home's disk and the second's memory have an entry. Every way for a partition to go on without both had to be found and mended by itself, so there may be more. [Lost entries](chain-lost-entries.md) has the cures.

## An increment that was applied twice

A request's birth was its home's next position, though the entries before that might be on no disk.

1. All three disks stall. Seven `INCR`s of other keys in the slot are decided in memory.
2. A Java client, with a timeout of two minutes, increments a new key. Its request is born after those entries.
3. All three nodes are killed, and restart. The chain is now shorter than the birth.
4. The repeat is applied below its birth. Its home is killed before it answers.
5. The next home looks for a receipt only from the birth on, and applies the request again. The call returns 2, and so does `GET`.

| Build | Runs | Applied twice |
|---|---|---|
| 3d76a9050 | 4 | 3 |
| The same, with the seven entries synced before the stall | 3 | 0 |
| 0.5.0, where the script finds no home to kill in step 4 | 3 | 0 |
| dc44b65e7, which never runs a request below its birth | 3 | 0 |

[The model](chain-model.md) could not show this, since its births were times and not positions.

## Two values under one version

1. Two disks stall, so the third alone syncs some `APPEND`s. All three nodes are killed.
2. That node starts on an empty disk, and the cluster becomes healthy by itself.
3. Each key's next `APPEND` is acknowledged, under the version that the lost one had.
4. The node gets its earlier disk back. Its sift compares only versions, so it keeps its own value, and the next `APPEND` builds on that.

| Build | Runs | Lost an acknowledged write |
|---|---|---|
| f4ff11c32 | 2 | 2 |
| The same, with no stall | 1 | 0 |
| 0.5.0 | 1 | It waits for `accept-loss` in step 2 |
| 66413248a, where a leap opens a higher range of steps, and fde4b6ee8 | 1 each | 0 |

## An expired key that returned

1. One disk alone syncs `PERSIST`s, as above, and all are killed.
2. That node starts on an empty disk, and can't call one peer, so it never fences. The other two go on, and show the keys as expired.
3. Its real disk comes back, and nothing marks it as an old copy. The keys are back on every node.

A rotten batch in its own log does the same, after any purge. The others then list nothing of that disk, and its sift keeps the renewal.

| Build | Runs | Keys returned |
|---|---|---|
| 66413248a | 2 | 2 |
| The same, with the rotten batch | 1 | 1 |
| The same, if the empty disk fences, or with no `PERSIST` | 1 each | 0 |
| 8c5462679, which refuses those reads in step 2, with either disk | 1 each | 0 |
| fde4b6ee8, with the empty disk | 1 | 0 |

A first version of the script showed nothing, probably because its keys had expired before step 1. In two more runs the cut kept the empty node from the map's leader, so they gave no verdict.

## A seal with an open claim

This needs five nodes, and no lost disk.

1. The third stops in order, so the other two hold a seal in escrow.
2. The home syncs a change, and dies before its second hears that it was decided.
3. The third starts. The second opens a term without the home, and saves a seal, though only its memory has the entry.
4. The second is killed before the third has listed it. Both then catch up through that seal, and serve.
5. The home returns with its result.

| Build | Runs | Outcome |
|---|---|---|
| bc3153e7d, with a renewal | 2 | The expired key returns in both |
| The same, with an `APPEND` and `snapshots = never` | 2 | An acknowledged write is lost in both |
| The same, if the second is not killed | 1 | Right |
| fde4b6ee8, which stores the entry before the seal, in either form | 1 each | Right |

Two earlier runs had a wrong packet filter. In one, the dead home's socket probably delivered the decision. The other never made the change.

## Repeats across a lost entry

Java clients of both releases each had 12 changes that one disk alone had synced. All nodes were killed, that disk was lost, and the clients went on.

| Build | The disk | Ran again, of 24 |
|---|---|---|
| f4ff11c32 | Wiped | 24 |
| 66413248a | Wiped | 0. All ended uncertain |
| 66413248a | Put back to a snapshot | 0. All ended uncertain |
| fde4b6ee8 | Put back to a snapshot | 0 |

## Random faults

Redis connections and Java clients of both releases made these calls, and every answer was checked:

| Promise | Calls | Check |
|---|---|---|
| A change is applied once, in order, and never if refused | Unique `APPEND`s to shared keys, also by script | Each against the final value, and against the reads |
| A failed write can't undo a later one, also one that changes nothing | One caller mixes plain and conditional writes of a key, and comes back to it later | It tracks every state that the key could be in |
| A key expires on time and for good. Either a write finds it absent, or nobody does | `EXPIRE` within 8 ms of the key's end, beside two readers | At once, and at the end of the run |
| `FLUSHDB` settles every key | Changes that create keys and often time out | No read shows one that ended before a flush |

The usual faults were cuts, lost packets, pauses, stalled disks, stops and kills. Each run had up to about 90 of them, and most had under 20.

| Build | Besides | Acknowledged appends | Mixed calls: answered, uncertain | Wrong |
|---|---|---|---|---|
| 3d76a9050 | A roll from 0.5.0 through `upgrade finish`, and two wipes | 15,164 | 10,923, 0 | 0 |
| dc44b65e7 | A node replaced | 2,835 | 2,002, 287 | 0 |
| f4ff11c32 | A roll | 3,852 | 3,751, 392 | See below |
| f4ff11c32 | One wrong clock at a time | 4,576 | 4,343, 594 | 0 |
| f4ff11c32 | A snapshot, and two wipes beside restarts | 5,071 | 4,792, 586 | 0 |
| f4ff11c32 | 187 flushes, beside 188 uncertain changes | | | 0 |
| 66413248a | A roll | 3,426 | 3,172, 362 | 0 |
| 66413248a | Five nodes. One dies as another restarts, and is removed automatically | 3,742 | 3,486, 460 | 0 |
| 66413248a | A node replaced, and two wipes beside restarts, with `snapshots = never` | 2,841 | 2,623, 427 | 0 |
| 8c5462679 | Two rolls, with 15% of datagrams lost through `upgrade finish`. One had two crashes of all nodes, of mixed releases, that emptied `/dev/shm` | 7,891 | 4,033, 281 | 0 |
| 8c5462679 | A snapshot that needed `accept-loss`, and two wipes beside restarts | 3,449 | 3,456, 485 | 0 |
| 8c5462679 | Wrong clocks, and two wipes | 3,860 | 3,666, 433 | 0 |
| 8c5462679 | No restarts, so that purges ran | 11,771 | 9,690, 1,416 | 0 |
| fde4b6ee8 | A roll, with 15% of datagrams lost through `upgrade finish` | 5,818 | 2,931, 236 | 0 |
| fde4b6ee8 | 198 flushes, beside 499 uncertain changes | | | 0 |
| fde4b6ee8 | Five nodes, with `snapshots = never`. Four times, one stops, another dies, the first returns, and two more crash | 15,672 | 5,807, 707 | 0 |

In the first roll on f4ff11c32, an uncertain `SET NX` took effect after a `SET XX` that changed nothing. A client of 0.5.0 makes no promise there, and a quarter of the calls went through one. The record did not name the client, so that explanation is not proved.
The check now records the client, and excuses only that release, and any call while such nodes still run. No later run showed it again.

Five runs gave no verdict: two by mistakes in the script, and three on one shared core. Transactions had one short run, on b72321616, with no wrong answer.

## Found only by reading

- A home gave up its claim when one peer refused for its records, and sent the offer on to the other. It is mended.
- A returning disk showed positions from the lost history as durable. The cure of the expired key covers it.
- A sealed snapshot was listed before it fenced, and nothing was stranded for it. If it then died, the third could come in through the trustee, and the real disk return unmarked. A scenario has since shown it, and [it is mended](chain-lost-entries.md). [A script](checks-of-0.6.0.md#aimed-scripts) has shown both on real processes.

## Edits to tests, read against their earlier form

| Tests | As strict as before? |
|---|---|
| Scenarios that run both ways, those that wait before `accept-loss`, the watch across a loss, and the birth past undone entries | Yes |
| `Intents`, a script's count of proposals, and `FullDiskScenariosTest` | Not at first. They are since d2456a53f |
| `aLostFirstEntryThatReturnsHasNoRoundsVersion` | It lost a precondition, so some seeds may keep the entry. Its last check is unchanged |
| The replica tests' `Rig`, `OldCopyScenariosTest`, and `MissedPurgeScenariosTest` in place of a standby seed | Yes, or stricter |
| `LastRunTest` | Stricter on restores. But it no longer asks that a change of owner, or of access times, leave a folder sound after a power cut. The changelog says so of owners |

## Not tried

- Full disks, a standby, the change feed, and `accept-loss` after two lost disks.
- Hashes and sets, large values, `WATCH`, and nodes of several shards.
- Real power cuts. Killed processes kept the kernel's cache, and stalled disks stood in for lost writes.
- Random loss on TCP connections. Only datagrams were lost at random, though cuts and pauses reached both.
- A lost entry that is its slot's switch from rounds, or that a newcomer has copied.

# `FLUSHDB` missed writes that had failed before it

**Found by** reading, and then shown in the simulator.

**How it showed.** A `SET` ended uncertain, with its value on one replica. `FLUSHDB` listed the other two, found nothing to delete, and succeeded. Repair then spread the value. That is linearizable, but a later write is promised to stand.

**Cause.** Scans list what is stored. Only a replica's reservations know of a write that may yet turn up. And where two listings differed, a read settled the key, which may find it absent and leave the failed write in place.

**Fix.** A scan says whether it is to delete. If so, a replica also lists the keys that are reserved or have an open record, and the coordinator deletes every key that either voter is unsure of. A replica that has merged reservations into a filter can't name them, and declines.

| Other cure | Why not |
|---|---|
| List those keys in every scan | A cut-off member can leave thousands of reservations, and each page of each backup would walk them |
| One mark for a partition, below which all versions are deleted | It would make `FLUSHDB` quick too, but every rule that compares versions would have to know of it |
| Ask all three replicas | Complete, but `FLUSHDB` would be refused whenever any node is down |

**Conditional writes** leave no reservation. The first fix also listed the keys that were promised to a round, but promises last a second or two. If only its proposer had accepted a write, and stayed away, a later `FLUSHDB` missed it.

Now a round that finds its key absent first has two replicas accept a *trace*: a record that leaves the key absent, and ranks just below the round's proposal. It stays open, and so is listed, until a higher ballot has chosen the proposal or ruled it out.
A key that exists needs none, since it is listed anyway, and one that may expire is pinned. The trace comes before the coordinator's confirmation. In the other order, a proposer that stalls once it is confirmed could do all its steps after the flush.

| Other cure | Why not |
|---|---|
| Reserve the result, as a plain write does | Conditional writes wait for reserved versions, so each outbid round would hold up its key until the reservation lapsed |
| Keep promises until they are settled, and save them with a seal | It costs no sync, but needs a second kind of stranded list, and a proof of its own to end one. Records are already saved, copied, sealed and closed |
| A flush voids older ballots | Two replicas can't tell whether the third had accepted, so they might void a chosen write |

A conditional write that creates its key pays one more synced step.

**Tests.** `FlushScenariosTest`, with six breaks in `sim/teeth/flush.txt`.

**Cost.** `FLUSHDB` is refused if hundreds of a partition's writes failed as a node died, and both others have restarted since, until that node is back or replaced.

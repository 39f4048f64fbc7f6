# `FLUSHDB` missed writes that had failed before it

**Found by** reading, and then shown in the simulator.

**How it showed.** A `SET` ended uncertain, with its value on one replica. `FLUSHDB` listed the other two, found nothing to delete, and succeeded. Repair then spread the value. That is linearizable, but a later write is promised to stand.

**Cause.** Scans list what is stored. Only a replica's reservations know of a write that may yet turn up. And where two listings differed, a read settled the key, which may find it absent and leave the failed write in place.

**Fix.** A scan says whether it is to delete. If so, a replica also lists the keys that are reserved, promised to a round or have an open record, and the coordinator deletes every key that either voter is unsure of. A replica that has merged reservations into a filter can't name them, and declines.

| Other cure | Why not |
|---|---|
| List those keys in every scan | A cut-off member can leave thousands of reservations, and each page of each backup would walk them |
| One mark for a partition, below which all versions are deleted | It would make `FLUSHDB` quick too, but every rule that compares versions would have to know of it |
| Ask all three replicas | Complete, but `FLUSHDB` would be refused whenever any node is down |

**What remains.** A conditional write leaves no reservation. If only its proposer accepted it, the others remember their promise for a second or two. A `FLUSHDB` after that, with the proposer still away, does not see it.
The cure is for rounds to reserve as plain writes do, which belongs to their redesign. `FlushScenariosTest.soIsOneWhoseProposerHasLongBeenAway` is expected to fail.

**Tests.** `FlushScenariosTest`, with four breaks in `sim/teeth/flush.txt`.

**Cost.** `FLUSHDB` is refused if hundreds of a partition's writes failed as a node died, and both others have restarted since, until that node is back or replaced.

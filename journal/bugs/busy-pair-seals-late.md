# After a flood of writes, the survivors sealed late

**Found by** an independent tester (a model), on release 0.5.0.

**How it showed.** Three nodes took 15 million expiring keys in 200 s, and `status` said healthy. One node was killed, and a second restarted 15 s later. Then 1,710 of 2,048 partitions waited for the dead node, though a seal should take 6 s at most.

**Cause.** Routine repair [fell behind without bound](busy-nodes-keep-expired-keys.md) on a busy node. `SealPull` listed everything past the same cursor, with no digest. So the time to seal grew with the length of the flood, and neither `status` nor the metrics showed that backlog.

**Fix.** Repair is a [debt with a bound](../debts.md) of 15 s and a million keys a shard, which `status` and the metrics show. A seal's pull [ends at a finish line, and sends digests](../pulls-that-end.md).
With both, the tester's case refused none of its 2,000 reads. The machine was busy with other work, so that flood had 6.9 million keys. The case shows only that the seal took under 15 s.

**Test.** `UpkeepDebtTest.survivorsSealInTimeAfterAFlood`, which allows 6 s. Either change alone makes it pass. Its loops run only every 10 ms, as a stand-in for busy ones, and its pages are short.

**The control,** at 2,000 writes a second, failed once, on cores that another cluster and several builds shared. The restarted node was still catching up when the case ended, and no partition waited for the dead one. Run again by itself, it passed.

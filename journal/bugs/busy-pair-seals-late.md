# After a flood of writes, the survivors seal late (open)

**Found by** an independent tester (a model), on release 0.5.0.

**How it shows.** Three nodes took 15 million expiring keys in 200 s, and `status` said healthy. One node was killed, and a second restarted 15 s later. Then 1,710 of 2,048 partitions waited for the dead node, though a seal should take 6 s at most.

**Cause,** by reading. Routine repair [falls behind without bound](busy-nodes-keep-expired-keys.md) on a busy node. `SealPull` lists everything past the same cursor, with no digest. So the time to seal grows with the length of the flood, and neither `status` nor the metrics show that backlog.

No fix has been tried.

**Test.** `UpkeepDebtTest.survivorsSealInTimeAfterAFlood`, which is expected to fail. Its loops run only every 10 ms, as a stand-in for busy ones, and its pages are short. After a twentieth of the writes, the same loops seal in time.

# Slow clients hold an idle node's recovery back

**Fixed** for tails of up to 150 ms.

**Found by** the benchmarks of [the fleet](../fleet-crowd.md) and of [a crowd](../crowd-results.md).

**How it showed.** Restarted nodes were not ready for three minutes, the limit of a cache's refill. After a burst, writes stayed on two disks for minutes.

**Cause.** When most clients report a tail over 50 ms, a node sheds hedges and holds background work at its floor (`Admission.clientWaited`). It never asks whether its own work is the reason.
On the fleet the network was, so that state had no end.

- A refill's floor is 20 MB/s. Unless a stop has saved the whole cache, it reads the log, which was 6 GB a node, and so needs five minutes. With reports of 60 ms an idle scheduler grants 3.7 GB in three minutes, and with reports of 1 ms all six.
- A whole replica that keeps fetching gets a catch-up's floor, but not while hedges are shed (`RepairDebt.noteFetch`). It is left with 1.7 MB/s. An idle simulated node fetches 208 values of 8 KiB a second with reports of 60 ms, and over 800 with reports of 1 ms.

The rigs show that such reports are enough. The fleet's own counters were not looked at again.

**Fix.** If clients' tails stay long through a second of shedding while the loop and the disk are prompt, the node ignores tails of up to 150 ms for 30 s, and then tries again (`Distance`).
A client that holds requests back for overload reports a longer wait than that, so its nodes still shed first.

**Cost.** During those 30 s only the node's own loop and disk hold background work back, unless tails pass 150 ms.

**Tests.** `DistanceTest.aCacheIsRefilledInThreeMinutesThoughClientsAreFarAway` and `StarvationTest.droppedWritesGetTheirThirdCopyThoughClientsAreFarAway`. It was not tried on real processes.

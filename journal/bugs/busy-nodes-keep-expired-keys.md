# Busy nodes stopped purging, so expired keys filled the index

**Found by** an independent tester (a model), on release 0.5.0.

**How it showed.** Three nodes of one core took 10,000 new keys a second, each of which expired after a second, beside as many reads as they could serve. Almost no tombstone was purged. After six minutes the indexes were full, and over 300,000 new keys were refused. With few reads, purging kept up.

**Cause.** Each step of a `Proof` waits for a round of repair on all three members. A round takes several turns of two loops, eight ran at a time, and a busy loop's turns are long. Slices got 200 µs of each such turn, whatever their floor, and the sweep of expired keys got one slice.
Nothing gave that work more as it fell behind. The rounds also listed far more keys than they had to.

**Fix.** Repair, expiry and purging are [debts with bounds](../debts.md), and their work gets more as it nears them. With that alone the tester's case kept none of 826,900 old keys, and refused none.
[Pulls also end, and list less](../pulls-that-end.md).

**Tests.** `UpkeepDebtTest.busyNodesPurgeExpiredKeys`, which needs the cheaper pulls, since its pages have four keys. `busyNodesWithManyPartitionsKeepTheirDebtsInBounds`, `aBusyPartitionOnSlowDisksSweepsAsFastAsItsKeysExpire` and the scheduler's `DebtTest` need the debts.

# A busy partition never seals, and a restarted node never catches up with it (open)

**Found by** an independent tester (a model), on release 0.5.0.

**How it shows.** A client overwrote 100,000 keys of one hash tag, 12,000 times a second, on disks whose syncs took 10 ms. No write failed. A node that restarted was still catching up after 75 s. When one node died and a second restarted 30 s later, the tag's keys were refused until the first came back.

**Cause,** by reading. A `Pull` ends only on a page that reaches the peer's head. A page has at most 256 entries, and the next is asked for only after a commit, which takes in thousands of the clients' writes. Above that rate, the pull follows the head for ever. Catch-up, seals and routine repair all use it.

No fix has been tried.

**Test.** `UpkeepDebtTest.aRestartedNodeCatchesUpWithABusyPartition` and `survivorsSealABusyPartition`, which are expected to fail. Their pages have 4 entries, so that a light load is enough.

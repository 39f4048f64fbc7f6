# A busy partition never sealed, and a restarted node never caught up with it

**Found by** an independent tester (a model), on release 0.5.0.

**How it showed.** A client overwrote 100,000 keys of one hash tag, 12,000 times a second, on disks whose syncs took 10 ms. No write failed. A node that restarted was still catching up after 75 s. When one node died and a second restarted 30 s later, the tag's keys were refused until the first came back.

**Cause.** A `Pull` ended only on a page that reached the peer's head. A page had at most 256 entries, and the next was asked for only after a commit, which takes in thousands of the clients' writes. Above that rate, the pull followed the head for ever. Catch-up, seals and routine repair all use it.

**Fix.** A pull [ends at a finish line](../pulls-that-end.md), which its first page sets. Pages don't wait for commits, and grow with the partition's writes.

**Cost.** Three new fields in the messages of a pull, which are used only from cluster version 5. Each overwrite looks at its partition's finish lines, of which there are nearly always none. A page can now hold 2,048 entries.

**Test.** `UpkeepDebtTest.aRestartedNodeCatchesUpWithABusyPartition` and `survivorsSealABusyPartition` failed before. `FinishLineScenariosTest` writes more between two pages than any page holds, and overwrites keys before their page.

The tester's case passed once, on a machine with five times as many busy threads as cores. But the node was whole only at the limit of 75 s, and 0.3% of the writes failed.
On the same machine the control missed that limit, with 2 of 256 partitions left. Neither has been run on a quiet one.

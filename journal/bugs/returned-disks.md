# Two intact disks that were brought back counted as lost

**Found by** an independent tester (a model) of membership.

**How it showed.** Two nodes started before their volumes were mounted, and then again with them. Every key waited for `accept-loss`.

**Cause.** The third node's routine repair moved its cursors into the empty stores' histories. The real disks had never reached those positions, and so took themselves for old copies.

**Fix.** A cursor doesn't move while the peer's disk is known bad and it has not fenced (`PartitionState.advanceCursor`). Such a process has acknowledged nothing.
The peer says itself whether it has fenced. Going by the fence's rank instead would miss a cursor that is older than the last fence.

**Test.** `ReturnedDiskScenariosTest`.

**Cost.** What such a peer has stored is listed again at each round of repair.

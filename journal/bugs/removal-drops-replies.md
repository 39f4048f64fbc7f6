# `node remove` dropped the replies of applied writes

**Found by** an independent tester (a model) of the clients.

**How it showed.** With no fault, removing a running node made ioredis count 6 to 8 of 30 counters twice, in 3 runs of 4.

**Cause.** [An orderly stop answers its Redis clients](stop-drops-replies.md), but a removed node ended as a failed one does, at once.

**Fix.** A removed node that has no replica left answers them in the same way. One that was replaced, or still has a replica, ends at once as before, since it could vote.

**Test.** `RemovalIT.aRemovedNodeAnswersEveryWriteThatItApplied`.

**Cost.** Such a node runs for up to 8 s longer.

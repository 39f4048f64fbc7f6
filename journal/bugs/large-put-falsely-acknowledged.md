# A large put was acknowledged though no node had stored it

**Found by** an independent tester (a model) of the core.

**How it showed.** A Java client with a timeout of ten minutes was cut off for three, while it put 64 KiB or more to an absent key. Meanwhile the partition purged a tombstone, and a `SET NX` took the key.
After the cut the put succeeded, but every node kept the lock's value: 4 keys of 4.

**Cause.** To spare a second upload, a large put asks each replica for its version, and took any higher one for an acknowledgement. A conditional write of an absent key ranks just above the purge's floor (C9),
so it outranks such a put without having seen it. That is safe only since stores from before the purge are refused (R7), and the question skipped that rule.

**Fix.** A higher version counts only if the replica's era would still admit the store. The put's own version always counts. The tester's case now ends uncertain, for 3 keys of 3.

**Test.** `RecordPurgeScenariosTest.aLargePutFromBeforeAPurgeIsNotAcknowledgedByAVersionThatNeverSawIt`, and a break in `sim/teeth/reservations.txt`. Random seeds and `faults` have no such long wait.

**Cost.** A large put that outlasts two eras, and has been overwritten meanwhile, ends uncertain even if it was stored.

# A transaction said "not applied" for its `TTL`, and applied its writes

**Found by** an independent tester (a model) of the clients, on real processes.

**How it showed.** One node was away, and the other two clocks disagreed. `MULTI; INCR k; TTL k; EXEC` counted, and its second reply was `REFUSED not applied`. redis-py raises that error alone, so each retry counted again.

**Cause.** `TTL` was a plain look, and became a refusal only as its reply was written. The replica did not know that the request needed the time. A test even demanded that reply.

**Fix.** In a transaction that writes, it is sent as a look that needs the time (`Commands.TIMED_LOOK`). The whole request is then refused by the rule that refuses `EXPIRE`, also on nodes of 0.4.0.

**Tests.** `ClocksDisagreeTest.aTransactionThatWritesIsRefusedAsAWhole`, which failed before. `DisputedClockScenariosTest.aTimedLookWaitsForTheTimeAndChangesNothing` shows that replicas refuse that look, and that it changes nothing.

**Cost.** While the clocks disagree, such a transaction is refused even if its key has no expiry.

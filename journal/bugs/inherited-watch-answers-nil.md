# After a refused `WATCH`, another borrower's transaction was dropped without an error

**Found by** an independent tester (a model), with Jedis's pool.

**How it showed.** The next borrower sent a transaction on the same key, with no `WATCH`. It got nil, which it had no reason to look for, and nothing was applied.

**Cause.** [A failed watch stays](refused-watch-poisons-a-pool.md) on its connection, and answered as one that has noticed a write.

**Fix.** That `EXEC` gets `REFUSED`. It can't be run, since a client that pipelined its `WATCH` sends the same bytes.

**Test.** `ConditionalTest.aTransactionThatInheritsAFailedWatchGetsAnError`.

**Cost.** A client that goes on after its own `WATCH` has failed gets a second error in place of nil.

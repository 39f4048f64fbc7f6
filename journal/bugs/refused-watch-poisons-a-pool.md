# After one refused `WATCH`, a pooled connection failed every transaction

**Found by** an independent tester (a model), with redis-py at its defaults.

**How it showed.** After 5 s without a quorum, all 16 workers got "WATCH takes one key" for as long as they ran.

**Cause.** A failed `WATCH` stays on its connection, so that no `EXEC` runs unguarded. It also held the connection's one place for a key, and redis-py sends `UNWATCH` only after a success. A rejected `WATCH a b` did the same.

**Fix.** A new `WATCH` replaces one that never began. Its `EXEC` still answers nil, since a client that pipelined both may count on both. A transaction on another key, with no new `WATCH`, is told that the last one failed.

**Option that lost.** Forgetting the failure at the next `WATCH` saves one retry, but would run that client's transaction half guarded.

**Tests.** `ConditionalTest.aWatchThatFailedStopsTheNextTransactionAndNoMore`, and `RefusedWatchTest` with the pools of redis-py and Jedis.

**Cost.** The first transaction after a failed `WATCH` must be tried again, now also if the same key was watched anew.

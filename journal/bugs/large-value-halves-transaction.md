# A value of 1 to 2 MiB got a transaction applied in part

**Found by** an independent tester (a model) of the clients.

**How it showed.** `MULTI`, `DEL k`, a `SET` of 1.2 MB and `EXEC` deleted the key, and answered the `SET` with an error. Redis applies both.

**Cause.** The limit of 1 MiB was checked only as each command ran. The other limits that Redis lacks abort the transaction.

**Fix.** A `SET` or `APPEND` of over 1 MiB is rejected as it is queued, so `EXEC` applies nothing. A command that passes the limit only through what the key holds still fails by itself, as an `APPEND` past Redis's own limit does.

**Test.** `ConditionalTest.nothingIsAppliedOfATransactionWithTooLargeAValue`.

**Cost.** None.

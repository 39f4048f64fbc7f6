# A transaction applied in part when one of its commands passed a limit

**Fixed.** A request that has a command over a limit now changes nothing.

**Found by** an independent tester (a model), in plain use.

**How it showed.** `HGETALL` and `DEL` of a hash of 5 MB, in one transaction, deleted the hash and returned an error for the read. `DEL` and an `HSET` of 1.2 MB deleted the old hash and made no new one. 0.5.0 had the second case, and documented it.

**Cause.** Only a transaction of several keys was voided, and only by the limit on a value. On one key the command failed alone, like one with a bad argument. But Redis has no such limits, so nobody plans for that.

**Fix.** `Answers.halvingLimit`, on both paths: if one command is over any limit and another has changed something, the request is void, with that command's error. Callers who merely shared the request then go alone, as after any void.

**Cost.** Such a transaction gets `EXECABORT` where it got a list with an error in it. On a key that stands at a limit, shared writes are sent twice.

**Tests.** `TransactionsTest.aCommandThatPassesALimitVoidsItsTransaction`, whose three cases failed without the fix, and the next test for callers who share.

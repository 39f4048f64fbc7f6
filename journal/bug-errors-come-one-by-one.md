# With no quorum, pipelined commands on one key failed 1.5 s apart

**Found by** an independent tester (a model) of the Redis clients.

**How it showed.** With two of three nodes dead, the last of 20 pipelined `SET`s of one key got its error after 30 s, and held up every later reply of its connection.

**Cause.** A command's timeout began only when it ran, after the earlier commands of its slot had each used up theirs.

**Fix.** A command that has waited 0.4 s for one that ends `REFUSED` or `UNCERTAIN` is refused without running, and so are its own followers. Giving it what is left of 1.5 s instead
would start writes with no time to finish, and make them uncertain.

**Test.** `HotKeyPipelineTest.commandsThatWaitedLongForOneThatFailsAreRefusedUntried`.

**Commands on all keys** had the same fault, since `FLUSHDB`, `KEYS` and `DBSIZE` have no slot. One that has waited 0.4 s when the replicas fail another on its loop is now refused too
(`KeyspaceTest.walksThatWaitedLongForOneThatFailsAreRefusedUntried`). With two nodes dead, 20 pipelined `FLUSHDB`s have their errors after 9 s, which the first takes for its three attempts.

**Cost.** Those commands are refused even if the quorum has just returned.

# With no quorum, pipelined commands on one key failed 1.5 s apart

**Found by** an independent tester (a model) of the Redis clients.

**How it showed.** With two of three nodes dead, the last of 20 pipelined `SET`s of one key got its error after 30 s, and held up every later reply of its connection.

**Cause.** A command's timeout began only when it ran, after the earlier commands of its slot had each used up theirs.

**Fix.** A command that has waited 0.4 s for one that ends `REFUSED` or `UNCERTAIN` is refused without running, and so are its own followers. Giving it what is left of 1.5 s instead
would start writes with no time to finish, and make them uncertain.

**Test.** `HotKeyPipelineTest.commandsThatWaitedLongForOneThatFailsAreRefusedUntried`.

**Cost.** Those commands are refused even if the quorum has just returned.

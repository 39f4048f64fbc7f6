# With no quorum, pipelined commands on one key failed 1.5 s apart

**Found by** an independent tester (a model) of the Redis clients.

**How it showed.** With two of three nodes dead, the last of 20 pipelined `SET`s of one key got its error after 30 s, and held up every later reply of its connection.

**Cause.** A command's timeout began only when it ran, after the earlier commands of its slot had each used up theirs.

**Fix.** A command that has waited 0.4 s for one that ends `REFUSED` or `UNCERTAIN` is refused without running, and so are its own followers. Giving it what is left of 1.5 s instead
would start writes with no time to finish, and make them uncertain.

**Test.** `HotKeyPipelineTest.commandsThatWaitedLongForOneThatFailsAreRefusedUntried`.

**Commands on all keys** had the same fault, since `FLUSHDB`, `KEYS` and `DBSIZE` have no slot. One that has waited 0.4 s when the replicas fail another on its loop is now refused too
(`KeyspaceTest.walksThatWaitedLongForOneThatFailsAreRefusedUntried`). With two nodes dead, 20 pipelined `FLUSHDB`s have their errors after 9 s, which the first takes for its three attempts.

**Commands outside the window** had it too, as a later tester found with `SCAN`. A scan has the window to itself, and so do `CLUSTER INFO` and a long `MGET`. Each new window began a new timeout.
Now, once a command has failed after 0.4 s, those that had arrived and were not yet parsed are refused if two nodes of one of their keys seem down. A scan is refused if a scan has failed (`OutageWatch`, `OutageWatchTest`).
Keys that have a quorum are still tried.

| With two of three nodes dead, the last error of | Before | After |
|---|---|---|
| 10 `SCAN`s | 15 s | 1.6 s |
| 10 pairs of `SCAN` and `GET` | 30 s | 1.5 s |
| 5,000 `GET`s or `SET`s, or 10 `MGET`s of 600 keys | 15 s | 1.5 to 1.8 s |
| 100 `GETDEL`s | 20 s | 1.5 s |

Keys whose nodes answer but can't vote still fail a window at a time. New input makes the next window try again.

**Cost.** Those commands are refused even if the quorum has just returned, and a scan even if its cursor is in another partition than the failed one's.

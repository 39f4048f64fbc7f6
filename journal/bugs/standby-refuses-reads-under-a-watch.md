# A standby refused `WATCH`, `MULTI`, `GET`, `EXEC`

**Found by** an independent tester (a model) of the standby.

**Cause.** Anything under a watch was a conditional write, whose read asks the replicas to admit a write.

**Fix.** A watch that guards only reads asks for a plain vote.

**Test.** `StandbyScenariosTest.aStandbyAnswersReadsUnderAWatch`.

**Cost.** None.

## Two more refusals

**Found by** an independent tester (a model) of the clients. A `read` user got `NOPERM` for `WATCH`, and a read-only cluster refused `EVAL_RO` under one.

**Cause.** `WATCH` asked for the right to write, and so did an `EXEC` that became a conditional write. The coordinator can't see that a script only reads, so it asked the replicas to admit a write.

**Fix.** `EXEC` asks for that right only if a queued command writes. A read-only script runs on an ordinary read, with or without a watch, and the watch is checked after that read.

**Tests.** `RightsTest.aReaderMayReadUnderAWatch` and `StandbyIT`.

**Cost.** A second quorum read for such a script. `COMMAND` now calls `WATCH` `readonly`.

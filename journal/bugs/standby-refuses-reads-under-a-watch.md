# A standby refused `WATCH`, `MULTI`, `GET`, `EXEC`

**Found by** an independent tester (a model) of the standby.

**Cause.** Anything under a watch was a conditional write, whose read asks the replicas to admit a write.

**Fix.** A watch that guards only reads asks for a plain vote.

**Test.** `StandbyScenariosTest.aStandbyAnswersReadsUnderAWatch`.

**Cost.** None.

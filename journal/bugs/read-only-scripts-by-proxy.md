# Read-only scripts are refused while reads go by proxy (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** One node's disk hung, and a second was stopped in order. `GET` worked for all of 20 keys, and `EVAL_RO` for none.

**Cause.** `ReadingScriptCall` reads as `WATCH` does, which takes no vote by proxy.

**Fix.** None yet. It needs a read that tells the time but begins no watch. Merely letting a watch go by proxy broke the invariant that only a quorum's votes are used.

**Test.** `ScriptOutagesTest` is expected to fail.

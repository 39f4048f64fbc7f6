# Read-only scripts are refused while reads go by proxy

**Found by** an independent tester (a model), on real processes.

**How it showed.** One node's disk hung, and a second was stopped in order. `GET` worked for all of 20 keys, and `EVAL_RO` for none.

**Cause.** `ReadingScriptCall` reads as `WATCH` does, which takes no vote by proxy.

**Fix.** `TimedRead` is a plain read that also tells the time, by the rule that a `TTL` goes by. Merely letting a watch go by proxy had broken the invariant that only a quorum's votes are used.

**Tests.** `ScriptOutagesTest.aReadOnlyScriptsReadIsServedWhileReadsGoByProxy`, and `ScriptsTest.aReadOnlyScriptIsServedWhileWatchesAreNot`. **Cost.** None.

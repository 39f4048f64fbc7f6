# A reader's `EVAL_RO` is refused inside `MULTI`

**Found by** an independent tester (a model), on real processes.

**How it showed.** A user with read rights got `NOPERM` from `EXEC`, though the script worked alone. redis-py's default pipeline sends just that.

**Cause.** A transaction with any script counts as a write.

**Fix.** One with only reads and read-only scripts runs on a single quorum read (`ReadingScriptCall`).

**Test.** `RightsTest.aReaderMayRunAReadOnlyScriptInATransaction`. **Cost.** None.

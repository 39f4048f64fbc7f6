# A reader's `EVAL_RO` is refused inside `MULTI` (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** A user with read rights got `NOPERM` from `EXEC`, though the script worked alone. redis-py's default pipeline sends just that.

**Cause.** A transaction with any script counts as a write.

**Fix.** None yet. One with only reads and read-only scripts could run on a quorum read.

**Test.** `RightsTest` has a case that is expected to fail.

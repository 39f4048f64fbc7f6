# Beside a disk that is set aside, a restart stops conditional writes (open)

**Found by** an independent tester (a model) of the fixes to old copies. [One of those](bug-old-copy-revives-lapsed-write.md) caused it, and is kept, since the bug that it cured lost writes.

**How it shows.** A lost disk turns up after `accept-loss`, and a peer restarts before the two others have sealed that node out. Conditional writes of keys with no plain write since are refused until `node discard`.

**Cause.** The node may have another disk, from after the loss, that holds a failed write. A copy that is set aside never fences, so nothing would mark that disk as old, and the restarted peer takes every key for reserved.

**Fix.** None yet. Counting the copy as the node's whole word would be unsafe for that reason. What is left to try is that a copy which is set aside raises its node's count of fences, above what both peers know.

**Test.** `ReturnAfterLossScenariosTest.aRestartAsItReturnsHoldsNoConditionalWriteBack`, expected to fail.

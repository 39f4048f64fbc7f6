# Transactions that write and have long replies got prompt clients closed

**Found by** an independent tester (a model) of the fixes to the Redis port. No release had it.

**How it showed.** 24 clients each sent a transaction of an `EXPIRE` and eight `SRANDMEMBER key -120000`, and read its 30 MB at once. 13 of 48 connections were closed.

**Cause.** A transaction keeps 1 MiB for each value that it shows. One whose values fit in no message is sent again as a `Replay`, which can give 4 MiB for each. That was counted only afterwards, so a few at once passed the limit that [closes connections](prompt-clients-closed.md).

**Fix.** Before it is sent again, it waits in line for 4 MiB for each value, as a script with a long reply does. Nothing has been applied by then, so one that waits too long is safely refused.

**Test.** `LimitsTest.transactionsThatWriteAndHaveLongRepliesWaitForRoom`. Its first forms passed without the fix, since they measured the memory only after a reply had been read.

**Cost.** Such a transaction waits for the replies before it on its connection. The largest run one at a time on a loop.

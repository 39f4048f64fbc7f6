# An orderly stop dropped the replies of applied writes

**Found by** an independent tester (a model) of the Redis clients.

**How it showed.** After SIGTERM, 31 to 41 applied `INCR`s were never answered. ioredis sent them again, and 563 calls left a counter at 719.

**Cause.** The connection closed as soon as the kernel had the last reply. The client's next command then drew a reset, which discards whatever is still in the sockets. `QUIT` and protocol errors closed the same way.
Reading found two more ways to count twice. The drain gave up after 3 s, which a long command outlasts. And commands that had not begun were dropped, so redis-py's cluster pipeline repeated its whole batch.

**Fix.** `Linger` ends only the output, and closes when the client does, or after 2 s of silence. A leaving connection is served until all its commands are answered. After a second it refuses the rest of the batch,
and commands on many keys stop at the next key or page, so every reply is ready within four seconds.

**Found later**, by another such tester: the stop ended a connection between `MULTI` and `EXEC`. Lettuce sent the rest on a new one, where it ran without the first part.
An open transaction now counts as unanswered, so its `EXEC` is applied or refused whole (`aTransactionIsAnsweredToItsEnd`). One that stays open delays the stop by the full 7 s, and is then cut as by a crash.

**Test.** `LeavingTest`. It replaces `PipeliningTest.leavingAnswersEveryWriteThatBegan`, which demanded no reply for commands that had not begun.

**Cost.** A stop takes up to 2 s longer with a pooled client that was just in use, and 7 s at most. A connection that never pauses gets some `REFUSED` replies, where its client used to resend in silence.
A client that pauses within a batch until all its commands so far are answered can't be told from one that has finished.

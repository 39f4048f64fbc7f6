# A long line of conditional writes overflowed the stack

**Found by** an independent tester (a model) of the Java client. The second fault below came from reading the code.

**How it showed.** With thousands of conditional writes waiting on one key, a pause of two seconds ended the node with `StackOverflowError`.
In the Java client the error was only logged: calls never ended, and the key stayed taken. Closing the client did the same.

**Cause.** A request that failed started the next from its callback. After a pause or a close, each failed within the call that started it, so the
whole line went on the stack. Also, callers whose deadline had passed stayed in the line until its request ended, so one stuck key could use up the
room that all keys' lines share.

**Fix.** `SharedChanges.Line` starts requests in a loop, and a caller leaves the line at its deadline. The other callbacks that start more work were read
for the same mistake. Shared reads and puts start one operation for all who wait, `MultiRead` and `Scan` stop at a failure, and the Redis port's
`Pipeline`, `KeyByKey` and `WalkPace` already use loops or timers.

**Tests.** `ChangeTest.aLongLineThatFailsAtOnceEndsEveryCallAndFreesItsKey` and `callersWhoLeftAStuckKeyTakeNoRoomFromOtherKeys`.

**Cost.** None.

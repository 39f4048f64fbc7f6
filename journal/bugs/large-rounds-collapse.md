# Conditional writes of many large values swamped the cluster

**Found by** three independent testers (models): of conditional writes, of guards and limits, and of Redis clients.

**How it showed.** One pipeline of `EXPIRE`s on 400 values of 200 KB ended `UNCERTAIN` 400 times. After 4,000 of 100 KB, the idle cluster failed every
conditional write until it was restarted. A burst of `GETDEL`s deleted values and gave them to nobody.

**Cause.** Admission counted a request's operands, but each step of a round carries the stored value. So all rounds started at once, outlasted their waits, and
were repeated, by rivals too. Every replica then tried to close all the open records at once, in the same way, for ever.

**Fix.** A round takes a turn in one of three `Lanes`, each bounded in bytes: small values, large ones, and records that are merely being closed. Waits for
votes allow for the bytes on the move. A request that has queued is confirmed only in the first half of its time, and is otherwise refused, untouched.

**Attempt that failed.** A round that had failed first went to the back of the line. Its requests were already confirmed, so they ended uncertain there.

**Tests.** `SlowRoundScenariosTest.aRequestThatQueuesForHalfItsTimeIsRefusedAndSmallOnesPassIt`, `recordsThatWereLeftOpenAreClosedAFewAtATime` and
`aBurstOnLargeValuesIsAnsweredOrRefused`.

**Cost.** A shard proposes at most 2 MiB of large values at a time, and about 1,000 small keys. The excess of a burst is refused: 980 of those 1,600 `EXPIRE`s on a busy
machine, with none uncertain. The bound is fixed, so a shard that moves under about 10 MB/s can still end a round after its deadline.

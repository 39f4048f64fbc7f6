# An application that froze while it uploaded stopped a node's large writes

**Found by** an independent tester (a model) of the guards. Release 0.2.0 has it too.

**How it showed.** Ten Java clients in one process each put 4 MiB over a slow link, and the process was frozen. Until it was killed, every `SET` of 600 KB through that node ended `UNCERTAIN`. No data was lost.

**Cause.** A shard holds back outgoing large values from 36 MiB. It closed stalled senders only while an incoming value waited, which takes 48 MiB. With 9 to 11 unfinished values of 4 MiB, nothing was ever closed.

**Fix.** A link that holds back a value tells `ValueRoom`, which counts that as waiting at its next tick.

**Test.** `LimitsTest.unfinishedValuesGiveWayToOneThatIsHeldBackFromGoingOut`, for a value in pieces and for one in a single frame.

**Cost.** A sender that brings less than 128 KiB in 2 s is now also closed while an outgoing value is held back, which for a backed-up link starts at 16 MiB. Large writes may still fail in the 2 s before that.

## Still open, for readers

Only connections that are taking in a value have a stall timer. Native clients that freeze with 36 to 64 MiB of replies unread hold back large writes in the same way, until their sockets close. By reading, so do unfinished frames.
`unreadRepliesGiveWayToAValueThatIsHeldBackFromGoingOut` is expected to fail. The cure would be a stall timer for every account of the `BufferBudget`. It has not been tried.

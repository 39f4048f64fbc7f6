# An application that froze while it uploaded stopped a node's large writes

**Found by** an independent tester (a model) of the guards. Release 0.2.0 has it too.

**How it showed.** Ten Java clients in one process each put 4 MiB over a slow link, and the process was frozen. Until it was killed, every `SET` of 600 KB through that node ended `UNCERTAIN`. No data was lost.

**Cause.** A shard holds back outgoing large values from 36 MiB. It closed stalled senders only while an incoming value waited, which takes 48 MiB. With 9 to 11 unfinished values of 4 MiB, nothing was ever closed.

**Fix.** A link that holds back a value tells `ValueRoom`, which counts that as waiting at its next tick.

**Test.** `LimitsTest.unfinishedValuesGiveWayToOneThatIsHeldBackFromGoingOut`, for a value in pieces and for one in a single frame.

**Cost.** A sender that brings less than 128 KiB in 2 s is now also closed while an outgoing value is held back, which for a backed-up link starts at 16 MiB. Large writes may still fail in the 2 s before that.

## The same for readers

Only connections that were taking in a value had a stall timer. So twenty Java clients that froze while they read 4 MiB values made every `SET` of 600 KB `UNCERTAIN`, on all three real nodes, for the 20 s watched.

**Fix.** A connection that buffers 128 KiB of output or of an unfinished frame is closed too, if nothing has moved either way for 2 s and a large value waits. A client that has stopped reading to wait for its own room sends pings meanwhile.

**Test.** `unreadRepliesGiveWayToAValueThatIsHeldBackFromGoingOut`. It used to top the replies up for as long as it ran, and so made new stalls as fast as old ones were closed. It now does so for the first second.

**Cost.** A node doesn't read the pings of a client that it owes over 8 MiB, so such a link can be closed while its client waits for room.

## Slow clients (narrowed)

The memory goes to whoever came first. Thirteen clients that upload 4 MiB slowly but steadily hold it all, and other clients' large writes through that shard then time out. By reading, so do slow readers.
Room kept for outgoing values would not be enough, since the value then waits in the other replicas' lines, behind the same uploaders.

Two cures were dropped on paper. Letting one outgoing value always pass would satisfy that test, but only move the limit from ten uploaders to twelve.
A line of their own for slow senders needs their speed, which is known only once they hold a value's whole memory. Taking memory piece by piece instead could leave every value unfinished.

**Fix.** The first, together with a line by size. A value may go out on an idle link while little but large uploads holds the memory. Values of up to 2 MiB come in through a line of their own, of which one always fits.

**Tests.** `slowUploadersLeaveRoomForAValueThatGoesOut` and `SlowUploadsTest`. It was not tried on real processes.

**Cost.** While larger values wait, those of up to 2 MiB come in one at a time.

**What is left.** A value of over 2 MiB still waits behind twelve slow ones, and a smaller one behind 48 MiB of its own kind. `SlowUploadsTest.soDoesOneOfTheLargest` is expected to fail.

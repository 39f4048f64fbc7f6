# A full heap or a stack overflow in the application wedged the Java client

**Found by** an independent tester (a model) of the clients.

| How it showed | Cause |
|---|---|
| After the application's heap was full for a moment, every call hung for good | The loop's thread had ended, or had lost a task. Timeouts are that loop's timers |
| After one caller's `StackOverflowError`, a key's conditional writes were refused for every thread | A small call runs on its caller's stack, and overflowed it between marking the key busy and starting the operation |

In both, the client only logged the error and went on with half-changed state. So did the gateway.
The tester also read that `Peer.send` sends before it uses up the request's id, so an error in between could give a read another key's reply. Nobody saw that happen.

## Fix

- An `Error` on a loop abandons all of the client's loops. From then on they send nothing and no outcome of theirs is believed, which also closes the gap in `Peer.send`.
- `Keeper`, a thread of the client, starts new loops from the last map. It knows every open call, and ends those of the old loops: writes as uncertain, the rest as refused. Calls made on a lane's own coordinator end once its thread has.
- Netty swallows some errors, so a call that is still open a second after its deadline counts as one.
  An independent tester (a model) of this fix showed that slow callbacks then restarted a healthy client. An outcome is now recorded on the loop, before its callback waits for a thread, and it outlasts a restart.
- The thread that stands in for a blocked loop reports an error too, and always gives the loop back (`StandInTest`). The same tester showed that its death kept an abandoned loop from ending.
- A call first checks that its caller's stack has room: 2 KiB to be queued, and 16 KiB to run there. An overflow thus fails only its own caller.
- A loop is lent to callers only once its timer is registered, since Netty only logs an error there (`LoanTest`). Otherwise a borrower's timeout never came, and its call was left to `Keeper`.
- A blocking call whose outcome is 2 s overdue asks for memory on its own thread (`BlockingWait`). If the heap is still full, the JVM ends it with `OutOfMemoryError`. Its wait now has a timer, whose cost was not measured.
- The gateway stops with status 70, as a node does, since its connections live on the loops.

## Cost

One more thread for each client, which wakes ten times a second. Each call passes through a concurrent set and checks the stack, which has not been timed.
A restart fails every call in progress, and may leak the old connections' direct buffers.

## What is left

- A program that keeps `lanes()` must fetch them again after a restart, which `onRestart` tells it of. Tasks given to an old loop are dropped, as they are after `close`.
- A future can't fail while the heap stays full, since even `completeExceptionally` takes memory. It fails once there is some.
- An error that Netty swallows, and that makes no call late, goes unnoticed.
- The JVM never retries a class whose initializer an error has interrupted. Initializing ours early would not cover those of the JDK and of Netty.

## Tests

In `SteadytailClientTest`: `anErrorOnALoopEndsItsCallsAndTheClientStartsAfreshWithoutItsSeed`, `aCallEndsAlthoughItsLoopIsStuckOrGone`, `aBlockingCallEndsThoughTheHeapStaysFull`, `anOutcomeThatWaitsBehindOtherCallbacksRestartsNothingAndOutlastsARestart` and `aCallersStackOverflowFailsNobodyElse`.
The tester's two scripts pass on real processes. `FloodTest.aGatewayThatRunsOutOfDirectMemoryStopsWithStatus70` covers the gateway.

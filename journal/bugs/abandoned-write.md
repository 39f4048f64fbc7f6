# A write from a closed connection undid a later one

*Superseded for Redis connections by [one rule](../closed-connections.md).*

**Found by** an independent tester (a model) of the core, in random fault runs.

**How it showed.** A gateway was paused. A client sent `SET k`, timed out and closed. `DEL k` through a node was acknowledged. The gateway resumed, and the key came back.

## Cause

The command lay in the socket with the client's FIN behind it, and ran as if it were new.

## Fix

Once a write's version is [reserved](failed-write-outranks-later.md), and before its value is sent, it asks whether its caller still waits. A caller that leaves after that finds the reservation,
so no pause can come between. For a Redis connection `Presence` asks the kernel, from whichever loop coordinates the key. Conditional writes ask too.

A client that half-closes sends the same FIN as one that gives up, and RESP has no byte that could be sent to tell them apart. So a FIN that came within 5 ms of the last command is trusted
while neither the loop (`Pulse`) nor the replicas are late. Any FIN is trusted once a reply that followed it has been acknowledged.

## What can't be cured

The server's state is the same whether a client waits, has given up without closing, or has a close in the network. Refusing there would refuse every slow client.
A client that closes directly after its last byte looks like a half-close until the first reply. [The guarantees](../../docs/guarantees.md#after-an-uncertain-write) list these.

## Attempts that failed

- Asking when the command starts leaves a gap for a pause. A break in `sim/teeth/reservations.txt` shows it.
- Noting the FIN only when the input ends missed the first reply of a new connection, and refused a half-closed client's later writes. The kernel is now also asked before a reply while other commands wait.
- The first form trusted a prompt FIN for 200 ms, by the kernel's times alone. An independent tester (a model) of the fix broke it three ways. A TLS close is itself data, so a client that gave up looked prompt,
  and deleted keys came back after a pause. A half-closed `FLUSHDB` or large `MSET` was cut short after 200 ms. And on a hot key, a gone client's put took the puts that shared it down with it. Those now start over.
- It also took a reply that drew no reset for proof of life. Another tester showed a client's host leaving the network, and 499 of 500 deleted keys coming back. Only an acknowledgement counts now, and a client once judged gone stays so.

## Tests

`GoneClientTest`, on real sockets, and `SharedPutsTest.callersWhoStillWaitAreNotRefusedWithAnOwnerWhoHasGone`. `aPutWhoseCallerHasGoneDoesNotUndoALaterDelete` and the scenario after it. In random seeds, a paused client's callers now go away.

## Cost

One system call for each Redis write, and one for each flush of a pipeline. A timer wakes each Redis loop 40 times a second. A client that half-closes is refused if the node is late by 75 ms, and [in some other cases](half-closed-client-refused.md).
It is also refused if it half-closes some time after its last command and that has yet to start.

# Closing the client, or busy virtual threads, left calls without an outcome

**Found by** an independent tester (a model) of the Java client. Another, of the clients, showed the third cause below. The second came from reading the code.

**How it showed.** A callback was in a blocking `increment` when another thread closed the client. The call never returned. `connect` failed on a healthy cluster
while virtual threads waited for it in a class's initialiser. On Java 21, futures never completed while their callers waited inside `computeIfAbsent`.

**Causes.**

- Callers who share an operation hear of its end in tasks. Closing queued those and shut the loop down at once, so the thread that stood in for the
  blocked one stopped before it had run them.
- A callback on a lane that threw while the client closed kept the remaining operations from being failed.
- Dialling, TLS handshakes, and callbacks beside a blocked one ran only on virtual threads. An application that kept every carrier busy or pinned stopped them all.

**Fix.** The shutdown is queued behind those tasks. `Context.close` fails every operation before it passes an exception on. `SideThreads` offers each
task to a virtual thread and to a few platform threads, and the first to come runs it. Platform threads alone would need one for each blocked callback.

**Tests.** `SteadytailClientTest.closingEndsTheBlockingCallOfACallback` and `itDialsAndCallsBackWhileNoVirtualThreadCanRun`, and
`ChangeTest.aCallbackThatThrowsKeepsNoOtherCallFromHearingOfTheClose`.

**Cost.** Up to 16 more threads, which end after five idle seconds.

# The function of `Op.with` hung its call, or stalled the client

**Found by** an independent tester (a model) of the Java client.

**How it showed.** A function that blocked held another thread's `put` for 3 s, which then ended uncertain. One that threw `AssertionError` was run again ten times a second, and its call never ended.

**Cause.** A blocking call hears its outcome on the loop, since that should only wake its thread. But the outcome was also converted there, by the application's function.
An `Error` from that passed for a fault of the loop, after which the outcome is told again.

**Fix.** `run` converts on the caller's thread. `runAsync` still converts as a callback, and fails its future with whatever that throws.

**Tests.** `SteadytailClientTest.aBlockingCallJoinsItsResultsOnTheCallersThread` and `anErrorFromTheFunctionThatJoinsEndsOnlyItsCall`.

**Cost.** None in speed. `run` now throws the function's exception itself, and not in a `CompletionException`.

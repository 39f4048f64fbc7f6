# Two clocks that were fast in turn expired a value early

**Found by** the developer (a model) of [the proof of the time](../proven-time.md), by reading.

**How it showed.** In the simulator, A's clock is a day ahead when it pings B. It is put right, B's is a day ahead while it answers, and A's is ahead again when the answer comes. A value with half a day to live was deleted, though two clocks were never wrong at once.

**Cause.** The proof took a clock that was wrong at both of its readings to be wrong in between.

**Fix.** A proof is void if that clock was set meanwhile. Linux reports each setting by cancelling a `timerfd`, and a pong carries the count for the proofs from two peers' clocks. Release 0.4.0 passes over that field.
A proof is also void if the second clock's reading shows a step. That needs no word from a kernel, but alone it misses clocks that take turns at two pings in a row.

**Tests.** `ExpiryClockScenariosTest.clocksThatAreFastInTurnWithinEachPingExpireNothing`, with a break in `sim/teeth/clocks.txt`, and `ProvenTimeTest`.
No test sets a real machine's clock: `ClockSettingsTest` lets the timer end instead.

**Cost.** Three system calls for each ping. After a start, a silence or a step, the first proof takes one more ping.

# One wrong clock got locks refused, with all three nodes up

**Found by** an independent tester (a model) of the fixes to expiry.

**How it showed.** One clock was 10 s ahead, and was slewed back at 8%. About half of all `SET NX PX` and `EXPIRE` were refused as "too old". With a steady error on busy cores, 7% were. No answer was wrong.

**Cause.** A node whose own clock slips by 10 ms between two pings takes that for a jump of both peers' clocks. They then make no pair, so it calls the time disputed.
A read asks the third replica in that case. A round took the time from its first two promises, and refused every request that counts from now.

**Fix.** If two promises leave the time open and the batch needs it, the round waits for the third, and goes on with any two that settle it. If the third names a higher ballot, the round is tried again.
If it abstains, is out of reach or is late, the round goes on with the first two, as before.
A batch also needs the time if its base has expired by the later clock. Such a request was put off from round to round, for the same cause.

**Why it is safe.** Any two promises that combine are a quorum, so passing one over is the same as losing it in the network. The rules for the time are unchanged.
The first two are compared over the span in which they came, so the wait does not make their clocks pass for close.

**Tests.** `DisputedClockScenariosTest.oneClockThatKeepsSlippingGetsNoLockRefusedWhileAllThreeRun`, `RoundClockScenariosTest`, and five breaks in `sim/teeth/clocks.txt`.

On three real nodes, one of them under libfaketime at `+20 x0.92`, 254 of 613 `SET NX PX` were refused before the fix, and none of 781 after it.

**Cost.** None while the clocks agree. Otherwise such a round, with all its requests, waits for the slowest replica: at most one step's patience, which starts at 100 ms.

**What remains.** A third replica that is later than that counts as away, so the request may be refused.

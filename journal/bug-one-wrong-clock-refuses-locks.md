# One wrong clock gets locks refused, with all three nodes up (open)

**Found by** an independent tester (a model) of the fixes to expiry.

**How it shows.** One clock is 10 s ahead, and is slewed back at 8%. About half of all `SET NX PX` and `EXPIRE` are refused as "too old". With a steady error on busy cores, 7% are. No answer is wrong.

**Cause.** A node whose own clock slips by 10 ms between two pings takes that for a jump of both peers' clocks. They then make no pair, so it calls the time disputed.
A read asks the third replica in that case. A round takes the time from its first two promises, and refuses every request that counts from now.

**A cure, not yet tried.** A round whose time is unsettled could wait for the third promise.

**Test.** `DisputedClockScenariosTest.oneClockThatKeepsSlippingGetsNoLockRefusedWhileAllThreeRun`, expected to fail.

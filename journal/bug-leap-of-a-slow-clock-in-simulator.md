# The simulator's checker overlooked the leap of a clock that was behind

**Found by** a sweep: with conditional writes, seed 24203005 at 5a0f2b99 gave a request a time that was 8 ms ahead.

**Cause.** It is in the checker. Node C's wall clock was 148 ms behind, and both its clocks then leapt by 12 ms. It counted on from its peers' last readings by its monotonic clock, and so took them to be up to 12 ms further than they were.
That is [the stated limit](../docs/guarantees.md#expiry) for a leap, which [remains by design](bug-fast-running-clock-expires-keys.md). The checker allowed for it only through the wall clock's error, which here was still below zero.

**Fix.** A leap counts as one fast clock whatever the wall clock shows: for what it gained, and within the same bound as before. The checks of when a value may vanish are unchanged.

**Test.** `ClocksTest`. The seed passes with that change alone.

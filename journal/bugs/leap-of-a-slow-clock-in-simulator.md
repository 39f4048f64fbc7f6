# The simulator's checker overlooked the leap of a clock that was behind

**Found by** a sweep: with conditional writes, seed 24203005 at 5a0f2b99 gave a request a time that was 8 ms ahead, and 24215567 one that was 36 ms further ahead than allowed.

**Cause.** It is in the checker. In the first seed, node C's wall clock was 148 ms behind, and both its clocks then leapt by 12 ms. It counted on from its peers' last readings by its monotonic clock, and so took them to be up to 12 ms further than they were.
That is [the stated limit](../../docs/guarantees.md#expiry) for a leap, which [remains by design](fast-running-clock-expires-keys.md). The checker allowed for it only through the wall clock's error, which here was still below zero.
In the second seed, a node that was cut off leapt by 99 and 44 ms, and its wall clock was put right in between.

**Fix.** A leap counts as one fast clock whatever the wall clock shows: for what that node has gained, and within the same bound as before. The checks of when a value may vanish are unchanged.

**Test.** `ClocksTest`. Both seeds pass with that change alone.

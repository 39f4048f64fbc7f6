# A forgotten consumer came back after a single replacement

**Found by** an independent tester (a model) of [the earlier fix](forgotten-consumer-returns.md).

**How it showed.** A consumer died, and later three other names were tried and forgotten. With eight names in use and one node down, the dead one was forgotten and replaced. When the node returned, `status` listed nine names.

**Cause.** The oldest marks make room first, but a mark had the time of its consumer's progress. So the newest mark went first if its consumer had been dead for longest.

**Fix.** A mark has the time at which the name was forgotten. It still ends when the hold would have. The format is the same.

**Test.** `ConsumersTest.theNameForgottenLastStaysGoneThoughItWasFurthestBehind`.

**Cost.** Each member dates its own mark and then takes the latest, which can be one more save of a partition's state. A node of 0.4.0 dates its marks the old way. The earlier fix's limit of three replacements during one absence stays.

# A node with slow syncs never rejoined

**Found by** an independent tester (a model) of the core.

**How it showed.** Every sync of three nodes took 700 ms, and all were ready. One disk hung for 5 s, and its node then said "disk doesn't answer" for as long as syncs stayed slow. A restart could do the same. 0.2.0 has it too.

**Cause.** `Checkup` found trouble after four ticks of 500 ms with no finished write, but ended it only after four in a row that each finished one. A disk whose sync outlasts a tick stayed in whichever state it had.

**Fix.** Recovery still takes four ticks with progress, but a short stall between them no longer starts the count again. A stall that would be trouble does, and so does any stall once there has been an error during the count.

**Tests.** In `TroubleTest`, `aSlowDiskThatCountedAsWellDoesSoAgainAfterAHang` failed without the fix. `aDiskThatAnswersOnlyBetweenHangsStaysOut` and `aDiskThatWorksOnlyBetweenErrorsStaysOut` guard the other side. The tester's case and its control pass on real processes.

**Cost.** By reasoning, a disk whose syncs take just over 2 s, the limit itself, can now go out and in, where it used to stay out.

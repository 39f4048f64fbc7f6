# A node with slow syncs never rejoined

**Found by** an independent tester (a model) of the core.

**How it showed.** Every sync of three nodes took 700 ms, and all were ready. One disk hung for 5 s, and its node then said "disk doesn't answer" for as long as syncs stayed slow. A restart could do the same. 0.2.0 has it too.

**Cause.** `Checkup` found trouble after four ticks of 500 ms with no finished write, but ended it only after four in a row that each finished one. A disk whose sync outlasts a tick stayed in whichever state it had.

**Fix.** Recovery still takes four ticks with progress, but a short stall between them no longer starts the count again. A stall that would be trouble does, and so does any stall once there has been an error during the count.

**Tests.** In `TroubleTest`, `aSlowDiskThatCountedAsWellDoesSoAgainAfterAHang` failed without the fix. `aDiskThatAnswersOnlyBetweenHangsStaysOut` and `aDiskThatWorksOnlyBetweenErrorsStaysOut` guard the other side. The tester's case and its control pass on real processes.

## It went out and in

A developer (a model) predicted two cases from reading, and the engine's rig showed both: up to 76 changes in ten minutes.

| Cause | Fix |
|---|---|
| A read and a write had to end in the same tick. With reads of 450 to 750 ms they seldom did, or never | Each counts until the other has ended too |
| With commits of about 2 s, the limit itself, chance decided | A tick that ends the longest stall allowed counts an eighth towards recovery |
| Chance still decided how often: other delays gave ten changes | Each such return doubles what the next one takes, up to eight times |

**Test.** `TroubleTest.aSlowDiskDoesNotKeepGoingOutAndIn`. It was not tried on real processes.

**Cost.** A disk whose commits take 1.5 to 2 s rejoins after about 50 s, where it took 8. One that is right at the limit still changes now and then: 7 times in ten minutes, where it did 40 times.

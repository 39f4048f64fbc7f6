# A switch that could not see a promotion opened a second primary

**Found by** an independent tester (a model) of the standby, as what [an earlier fix](primary-lost-in-a-switch-returns-open.md) had left.

**How it showed.** A switch closed its source, and was then cut off from the standby, which the operator promoted. The switch gave up and opened the source. Both took writes.

**Cause.** It took a silent standby for a lost one. And it asked one partition, which a promotion under way may not have reached.

**Fix.** It opens the source only once every partition of the standby has answered, and none as a primary. Otherwise it leaves that to the operator, who knows whether there was a promotion.
A promotion that begins after that look is one beside an open primary, as if the switch had never run. `promote` doesn't touch the source, so nothing can order the two.

**Test.** `RoleChangeScenariosTest.aSwitchThatCannotSeeAPromotionOpensNoSecondPrimary`. The scenario that demanded the opening now demands the refusal, and that `open` ends it.

**Cost.** If the standby, or one of its partitions, is lost in the seconds for which a switch has closed the source, no cluster takes writes until `standby open`.

## One that stalled after its last look

**Found by** a checker (a model) of [the killed switch](killed-switch-leaves-the-source-closed.md), who saw that the two can be ordered at the standby alone.

**How it showed.** The switch looked, and stalled before its opening arrived. The operator saw the source closed, and promoted the standby. Both then took writes.

**Fix.** The switch adds its opening to a set in a key of the standby, under the mirror's term, and then looks (`Reopenings`). `promote` claims the standby, and then reads that set. So one of them sees the other.
A promotion's claim leaps further than a mirror's, so the look can tell it, also under a later mirror's claim. `promote` reads once before its claim too, so that a refusal seldom ends the mirror.
The switch removes its opening once that has arrived. A mirror removes any that every partition of the source has reached or passed.

**Dropped,** on paper.

| Option | Why not |
|---|---|
| Both write the key, by a conditional write | A full standby could not be promoted |
| The note in the standby's gate | A mirror's claim from an earlier look would hide it, and a claim of its own would end the mirror |
| A note that counts for one generation of the standby | A `resync` would void it while the opening still can arrive |

**Tests.** In `RoleChangeScenariosTest`, `norDoesOneThatStallsAfterItsLastLook` and the six after it. On real processes, a switch was stopped just before its opening, and `promote` refused.
Two scenarios in which a mirror outranks such an opening now promote by force, and demand the same.

**Cost.** `promote` needs `--force` while a note stands, also if the source is lost at that moment. A switch that gives up leaves its source closed if the standby takes no write.
So it does after an interrupted `promote`, or some 65,000 starts of a mirror (about 750 of release 0.4.0), until `resync`. The switch, `promote` and the mirror must be of this release.

**What remains.** A promotion by force, or after the opening, is one beside an open primary, like a drill.

# A switch that could not see a promotion opened a second primary

**Found by** an independent tester (a model) of the standby, as what [an earlier fix](primary-lost-in-a-switch-returns-open.md) had left.

**How it showed.** A switch closed its source, and was then cut off from the standby, which the operator promoted. The switch gave up and opened the source. Both took writes.

**Cause.** It took a silent standby for a lost one. And it asked one partition, which a promotion under way may not have reached.

**Fix.** It opens the source only once every partition of the standby has answered, and none as a primary. Otherwise it leaves that to the operator, who knows whether there was a promotion.
A promotion that begins after that look is one beside an open primary, as if the switch had never run. `promote` doesn't touch the source, so nothing can order the two.

**Test.** `RoleChangeScenariosTest.aSwitchThatCannotSeeAPromotionOpensNoSecondPrimary`. The scenario that demanded the opening now demands the refusal, and that `open` ends it.

**Cost.** If the standby, or one of its partitions, is lost in the seconds for which a switch has closed the source, no cluster takes writes until `standby open`.

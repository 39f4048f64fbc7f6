# A mirror opened its source after a promotion

**Found by** an independent tester (a model) of the standby, on real processes. No release had it.

**How it showed.** A switch was killed, and left the source closed. The operator promoted the standby. The mirror then opened the source, and both took writes.

**Cause.** The cure for [a killed switch](killed-switch-leaves-the-source-closed.md) opened the source on a timer.

**Fix.** That cure is deleted. A mirror opens nothing.

**Dropped,** on paper: to look at the standby before the opening and after it. `promote` doesn't touch the source, so it can come between, and the mirror can die before its second look.

**Test.** `RoleChangeScenariosTest.theSourceOfAKilledSwitchStaysClosedThoughTheMirrorMissesAPromotion`.

**Cost.** A killed switch leaves its source closed until an operator acts, as in 0.4.0.

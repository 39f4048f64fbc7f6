# A simulated cut outlasted the faults (in the simulator)

**Found by** a sweep: membership seed 30441873 at 40756bf did not converge. No answer was wrong.

**Cause,** from the seed's history. The simulator cuts a live node off from the control plane until it has been removed and has ended. The removal was committed, and old control folders then made the map forget it.
The simulated operator did not repeat it, so the cut stayed for good, and that node could never get the newest map.

The operator repeats forgotten removals only until the replicas are whole, and here the map forgot afterwards.

**Fix.** The cut now lasts only as long as the removal: `Operator.removeCutOff` lifts it when the map has a member again. Repeating the removal at every later stage would have
started moves in the middle of the final checks.

**Test.** `ForgottenRemovalScenariosTest`, which fails without the fix. A seed replays only at its own commit, so the two changed classes were put ahead of fa5aa184's. Seed 30441873 then had the same faults, and passed.

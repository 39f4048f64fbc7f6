# A simulated cut outlasted the faults (open, in the simulator)

**Found by** a sweep: membership seed 30441873 at 40756bf did not converge. No answer was wrong.

**Cause,** from the seed's history. The simulator cuts a live node off from the control plane until it has been removed and has ended. The removal was committed, and old control folders then made the map forget it.
The simulated operator did not repeat it, so the cut stayed for good, and that node could never get the newest map.

**No fix was made,** and there is no test. `Operator.removeTheDead` should cover this case.

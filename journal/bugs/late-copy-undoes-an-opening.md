# A forced copy that caught up late undid `standby open`

**Found by** an independent tester (a model), by reading, and then shown in the simulator.

**How it showed.** Three copies were adopted by force. Two went on, closed, and the operator opened the cluster. The third then got its last page, and closed the partition again.

**Cause.** It went by its peers' answers from before they went on, and so recorded [the loss](loss-takes-the-role.md#two-gaps-in-that) too. But it had since inherited the open gate, and put that in doubt.

**Fix.** A replica that has already heard of this very loss leaves the gate alone. The record of a loss travels with the gate that was closed for it, or a later one.

**Test.** `RoleChangeScenariosTest.aForcedCopyThatCatchesUpLateDoesNotUndoAnOpening`.

**Cost.** None.

## When the copies started at different times

**Found by** that test, once a change let the simulated nodes start a millisecond apart, as real ones do.

**Cause.** A forced loss takes the highest of its copies' marks, which are times. A peer that has gone on no longer shows its own. So the late copy came to a lower mark, and took the recorded loss for another.

**Fix.** A higher recorded mark counts too, if a peer that it has pulled from is whole. Any higher mark would not do, since it may be that of an earlier loss which the map counted.

# A gate counted as saved on a replica that never had it

**Found by** a model that read the code, and then shown in the simulator.

**How it showed.** `standby close` succeeded, and the closed cluster then acknowledged a write.

**Cause.** A replica raises its gates, waits for its log, and then reports them. Both steps pass over the partitions that don't vote. One that began to vote in between, after a start or a pause, reported its old gate.
The command counted replies, and compared only the highest gate of all with its own.

**Fix.** `Gates` counts a vote only if it shows the gate that was asked for, or a higher one. The replica is then asked again. This is in the command, so it also holds against older nodes.

**Test.** `RoleChangeScenariosTest.aReplicaThatBeginsToVoteWhileItAnswersHasNotSavedTheGate`. The replica's lease is suspended by a pause, and returns while its disk hangs.

**Cost.** One more request, 100 ms later, when it happens.

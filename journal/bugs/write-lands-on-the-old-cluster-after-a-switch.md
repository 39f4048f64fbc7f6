# A conditional write took effect on the old cluster after a switch

**Found by** the standby's author (a model), who gave it as a limit.

**How it showed.** In the simulator, a round had its promises before a switch, and its coordinator's confirmation after it. The old cluster, now the standby, then showed a value that the new primary never had.

**Cause.** The proposer looked at the gate after each vote, but not after waiting for the coordinator. It proposed, gave up, and then had to close its own record, which applied the write.
A proposal that was slow in the network could likewise reach a replica that had said it was quiet.

**Fix.** The proposer looks just before it proposes. A replica abstains from a proposal that was sent under an earlier generation of the gate. The drain asks for quiet twice, since closing a record on one replica can open it on another.

**Tests.** `aConditionalWriteThatHasOnlyItsPromisesIsNotAcknowledgedAfterASwitch` and `aProposalThatArrivesAfterTheClosingGetsNoVote`, in `StandbyScenariosTest`. The second asking comes from reading, and has no test.
The proposer's older look after each vote now matters only beside replicas of 0.4.0, so its break takes out both looks.

**Cost.** A switch stops writes for one more round trip between the regions.

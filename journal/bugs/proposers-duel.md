# With slow syncs, a lone conditional write outbid itself

**Found by** an independent tester (a model) of conditional writes.

**How it showed.** With syncs 80 ms slower and no other load, every `INCR` of a key with an expiry ended `UNCERTAIN`.

**Cause.** After 50 ms the coordinator gave the request to a second replica, and then to the third, and withdrew none. Each prepare voided the others' proposals,
and a proposer that was outbid tried again after 2 ms, however long a round took.

**Fix.** A proposer reports every 20 ms while it gets on with a request, and the coordinator stays with it. One that hears no votes stops reporting, so one that is
cut off is still left. The coordinator withdraws the request from a replica that it has left. Waits and back-offs follow the measured time of a step (`Retries`).

**Attempt that failed.** Backing off by the age of the failed step. One held message then made the proposer wait so long that an empty round expired its key.

**Tests.** `SlowRoundScenariosTest.aLoneRequestHasOneProposerHoweverSlowTheSyncs` and `aProposerThatIsCutOffFromItsPeersIsLeft`.

**Cost.** A proposer that answers the coordinator but is cut off from its peers is left after about 150 ms, where it was 50. A dead one is left as soon as before.

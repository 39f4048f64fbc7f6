# After a restart, a node overstates a stopped consumer's lag

**Found by** an independent tester (a model) of the change feed.

**How it showed.** `status` said "118 s behind" of a consumer that had caught up 27 s before.

**Cause.** `Holds` keeps the last reported time in memory, and the saved one may be ten minutes older. A restarted node has only that, until the consumer next reports.

**Fix.** A shard saves the last reported time once a consumer has been silent for two rounds of repair, some 6 s. The hold keeps its serial and its end, so it outranks no newer report and no mark of forgetting. A node that restarted sooner learns it from its peers.

**Test.** `HoldScenariosTest.aRestartedNodeCountsTheLagFromTheLastReport`.

**Cost.** One save of each partition's state whenever a named consumer stops. If all three nodes crash within those seconds, the lag is still overstated.

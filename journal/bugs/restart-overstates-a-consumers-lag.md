# After a restart, a node overstates a stopped consumer's lag

**Found by** an independent tester (a model) of the change feed.

**How it showed.** `status` said "118 s behind" of a consumer that had caught up 27 s before.

**Cause.** `Holds` keeps the last reported time in memory, and the saved one may be ten minutes older. A restarted node has only that, until the consumer next reports.

**Still open.** No fix has been tried. Nodes could save the time once a consumer falls silent, but that save must not outrank a peer's newer report, or bring back a consumer that was forgotten.

**Test.** `HoldScenariosTest.aRestartedNodeCountsTheLagFromTheLastReport`, which is expected to fail.

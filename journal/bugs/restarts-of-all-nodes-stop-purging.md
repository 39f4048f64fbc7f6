# Nothing is purged while all three nodes restart within each minute

**Found by** an independent tester (a model) of the core, on real processes.

All three nodes were killed and started every 55 s. After 442 s none of 1,000 tombstones had gone. No answer was wrong.

**Cause.** `Proof` counted an era's age from the node's start, so no era ended unless some member ran for a minute.

**Fix.** The partition's state has the era's age, in tenths. Ending a loaded era early would be safe too, but a consumer of the feed could then be made to list everything again seconds after any restart. So could a saved time of day, which counts the time that all were down.

**Test.** `RestartedErasScenariosTest`, with a break in `sim/teeth/purging.txt`.

**Cost.** One more field, which 0.4.0 passes over. In the minute after a fence, a partition that is purging logs its state up to ten more times, and waits for none of them. Lives of under 6 s still add nothing.

# A collection with a life stopped the mirror

**Found by** an independent tester (a model) of the fixes to the standby, on real processes. It was run once, with no control.

One standby node was down, and another's clock was an hour ahead. A hash with a life of half an hour was changed twice, and the mirror then copied nothing more.

**Cause.** A `Restore` reads its key first, and that read was refused while the stored expiry lay between the two clocks.

**Fix.** A lone `Restore` replaces the value either way, so its read no longer asks whether that has expired.

**Test.** `StandbyScenariosTest.aHashWhoseExpiryLiesBetweenTheStandbysClocksIsReplaced`.

**Cost.** None.

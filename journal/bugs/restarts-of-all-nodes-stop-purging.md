# Nothing is purged while all three nodes restart within each minute

**Found by** an independent tester (a model) of the core, on real processes. **It is open.**

All three nodes were killed and started every 55 s. After 442 s none of 1,000 tombstones had gone. No answer was wrong.

`Proof` counts an era's age from the node's start, so no era ends unless some member runs for a minute.

No fix has been built. Ending a loaded era early would be safe, but a consumer of the feed could then be made to list everything again seconds after any restart. Saving the era's age would avoid that, and changes the partition's saved state.

`RestartedErasScenariosTest` shows it, and is expected to fail.

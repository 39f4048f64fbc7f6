# A node counted as whole while it knew that its values were gone

**Found by** an independent tester (a model) of the disks. Two related leads came from a model's reading of the code.

**How it showed.** One node lost its old log files and was started. Within seconds `status` was healthy, while the node's metrics showed 100,000 damaged values and 8,382 fetched. The same was done to a second node, and the third was wiped on the word of `safe-to-stop`. About 80,000 of 100,000 acknowledged values were then on no disk.

**Cause.** "Whole" meant only that catch-up had ended, and catch-up compares versions, which survive when a value is lost. Damaged values went into a queue of 4,096 that dropped its overflow and was served one value at a time.

**Fix.** `CatchUp.isDone` is the one definition, for every report, promotion and leaver's drop. It now also needs:

- No damaged value or record. The index counts its marks by partition.
- No doubt about the shard. A count alone is zero at opening, so `Inspection` reads every suspect segment through at once. That is not left to cleaning, which waits for space on a full disk. A damaged run is a doubt too, until it is rewritten.

`Healing` walks the marks and fetches up to 128 values a call, for 12 partitions at a time. If no peer sends a value, it tries its own cache and disk again, so that the mark of a passing read error ends. If no copy can be read, `status` says so and no longer that it "ends by itself". The replica keeps its vote and its seals throughout: calling the disk known bad would turn two bad sectors into an `accept-loss`.

**The two leads.** Both were real.

- A newcomer that already held versions, from before a restart or in a kept copy, counted their lost values as copied. It was promoted, and the leaver dropped a good copy. It now reports neither "copied" nor "ready" until it is intact.
- A peer that had not yet been checked for a rollback could say that it lacked a damaged value, and the value's version was then given up. Its answers no longer count as complete. No history was found in which this alone lost a write that could have been kept, since the old disk is found out before either votes.

**Tests.** `HealthScenariosTest`; each of its scenarios fails on 0.2.0. Seeds now lose log files, and `DiskAudit` opens a copy of a node's folders and reads every value whenever the next loss is allowed on a verdict of health. The breaks are in `sim/teeth/health.txt`. The simulator does not notice a missing `Inspection`, since its cleaning is prompt; `DamageTest` does. On real processes the 100,000 values were fetched again before `status` was healthy, and none was lost.

**Cost.** No partition of a shard is whole while one of its files is in doubt, and no move of a damaged partition begins. After a restart, the cold segments that were still growing are read once, unthrottled. Values that no copy can supply keep the cluster unhealthy until their keys are written or deleted. Damage that nothing has read stays unknown until the scrub reaches it.

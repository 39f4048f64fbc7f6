# One partition of the standby stopped the whole mirror

**Found by** the standby's author (a model), who gave it as a limit.

**Cause.** Its writes took all 448 places, and all steps of the feed waited in one line.

**Fix.** A write that has failed for 2 s gives up its place (`Writes`). One such write in each partition keeps trying. With 64 stuck, its new writes wait too. Each of the source's partitions has its own line (`Backlog`), where steps that are written keep only their progress.
Once stuck lines hold 48 MiB, the feed passes over their partitions.

**Attempts that fell short.** At first one stuck write stopped its whole partition. A few [keys that can't be copied](mirror-waits-behind-a-dead-mirrors-write.md) would then have stopped every partition. With 448 stuck writes still trying, the other partition's write came too late in the test.

**Tests.** `aPartitionOfTheStandbyThatCannotBeWrittenHoldsUpNoOther` and `aKeyThatCannotBeCopiedHoldsUpOnlyTheCheckpoint`, in `StandbyScenariosTest`.

**Cost.** A mirror may hold 96 MiB of changes in place of 24. It still needs every partition to claim a term, or an earlier mirror could write there later. No checkpoint is saved while its own key's partition is stuck.

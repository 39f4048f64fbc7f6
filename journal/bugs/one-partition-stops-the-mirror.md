# One partition of the standby stopped the whole mirror

**Found by** the standby's author (a model), who gave it as a limit.

**Cause.** Its writes took all 448 places, and all steps of the feed waited in one line.

**Fix.** A partition whose write has failed for 2 s keeps one write trying, outside those places (`Writes`). Each of the source's partitions has its own line (`Backlog`), and the feed passes over those that are stuck.

**Test.** `StandbyScenariosTest.aPartitionOfTheStandbyThatCannotBeWrittenHoldsUpNoOther`.

**Cost.** A mirror may hold 96 MiB of changes in place of 24. It still needs every partition to claim a term, or an earlier mirror could write there later. No checkpoint is saved while its own key's partition is stuck.

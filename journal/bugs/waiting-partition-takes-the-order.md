# A partition that `accept-loss` prints as waiting takes the order too (open)

**Found by** an independent tester (a model) of the fixes to `accept-loss`, by reading.

**How it shows.** Two lost disks are named while the third member is down. The command prints only that the partition waits. When the third starts, the partition goes on without the named disks, at a cost that was never printed.

**Cause.** `Loss.order` covers every partition that has lost two disks.

**Tried.** Leaving those that still wait out of the order cures it. But `theOrderDoesNotPutTheSnapshotsSealInForce` in `AcceptedSnapshotScenariosTest` then never becomes whole, so the change was taken back. The other scenarios of losses passed with it.

**Test.** `StillWaitingScenariosTest`, which is expected to fail.

# A partition that `accept-loss` prints as waiting takes the order too

**Found by** an independent tester (a model) of the fixes to `accept-loss`, by reading.

**How it shows.** Two lost disks are named while the third member is down. The command prints only that the partition waits. When the third starts, the partition goes on without the named disks, at a cost that was never printed.

**Cause.** `Loss.order` covers every partition that has lost two disks.

**Fix.** The order covers only the partitions that the printed cost showed as going on, even if a silent member starts during the wait for leases.

**A first try was taken back,** because `theOrderDoesNotPutTheSnapshotsSealInForce` then never became whole. That scenario relied on this bug to get an order to two replicas while the third was down. That can still happen, if the third stops just after the cost was worked out. So the scenario now hands them that order itself, and checks the same things.

**Test.** `StillWaitingScenariosTest`, with a break in `sim/teeth/accept-loss.txt`.

**Cost.** The operator repeats the command for such partitions.

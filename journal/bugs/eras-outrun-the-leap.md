# A lost disk whose eras had outrun the leap made the new disks stale

**Found by** a developer, by reading.

**How it showed.** In the simulator, with a saved state that was edited to stand for years of purges. All three disks were lost, the loss was accepted, and one of them turned up.
The two others took its eras on, seemed to have missed a purge, and stopped serving.

**Cause.** Only [the leap](../scope-of-a-loss.md#ordering-losses) kept the eras from before a loss below those after it.

**Fix.** A replica takes no eras from a peer that lacks the last loss. A copy which that loss left out forgets its own, if the leap has not passed them.
Its counters need no such rule. Its items are set aside, and a higher ceiling only makes later writes rank higher.

**Test.** `ReturnAfterLossScenariosTest.norDoErasThatHaveOutrunTheLeap`, with a break in `sim/teeth/copies.txt`.

**Cost.** None.

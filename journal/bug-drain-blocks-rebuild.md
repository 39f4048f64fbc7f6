# A drain held up the rebuild that it waited for

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `node remove --no-wait` of a dead node, `node drain` of another waited until its time was up, and no lost copy was restored meanwhile.

**Cause.** A node is safe to stop only once those copies are restored, but a drain pauses the node's moves.

**Fix.** The command ends its drain while that objection stands, and then drains again before it checks.

**Test.** `RemovalIT.aDrainDoesNotHoldUpTheRebuildThatItWaitsFor`.

**Cost.** During that wait, `--cancel` from elsewhere does not end the command.

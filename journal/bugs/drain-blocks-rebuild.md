# A drain held up the rebuild that it waited for

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `node remove --no-wait` of a dead node, `node drain` of another waited until its time was up, and no lost copy was restored meanwhile.

**Cause.** A node is safe to stop only once those copies are restored, but a drain pauses the node's moves.

**Fix.** A drain pauses no move while the node shares a partition with a removed one.

**A first fix** had the command end its drain for that time. A second tester showed that it then missed `--cancel`, and a restart of the node.

**Test.** `RemovalIT.aDrainDoesNotHoldUpTheRebuildThatItWaitsFor`.

**Cost.** A drain that had to wait checks once more, a second later.

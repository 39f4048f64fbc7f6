# After a first `up` that failed late, no later one founded the cluster

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** One node could not bind a shard's port. With that put right, `up` still said that no node answers.

**Cause.** `up` never founds a cluster over saved state, and took any file for that. But a node creates empty files as it starts.

**Fix.** Only files that hold something count.

**Test.** `TrueReportsIT.upFoundsTheClusterThoughSomeNodesHadStartedBefore`.

**Cost.** None.

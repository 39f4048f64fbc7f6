# Stale seeds kept a sound member from restarting

What remained here is now settled by [the cluster's name](../cluster-name.md), if it has one.

**Found by** an independent tester (a model) of the fixes to membership. [The fix for misplaced folders](wrong-cluster.md) caused it, and it was never released.

**How it showed.** Two of a node's three seeds had been retired, and another cluster was founded at their addresses. At its next restart the node ended with
"this folder belongs to another cluster", though the third seed was a running member of its own.

**Cause.** `FolderCheck` refused as soon as strangers outnumbered the seeds of the folder's cluster. A call from its own leader overrules the seeds, but a node must start to get one.

**Fix.** A folder at its own address starts if a seed runs as a member of its cluster. The leader then has 100 rounds of the check, at least 30 s, to call it.
A seed that is itself still being checked doesn't count, or two misplaced folders would start on each other's word. The refusal now says that the seeds may be what is wrong.

**What remains.** A node is still refused if no other seed runs in its cluster, and the strangers have a leader or are most of its seeds. That is just what a reused machine
with a forgotten folder sees, so the operator must correct the seeds.

**Tests.** `WrongClusterTest.aMemberRestartsThoughMostOfItsSeedsHavePassedToAnotherCluster`, and the three after it.

**Cost.** One more field in a node's description. A misplaced folder whose seeds include a running member of its old cluster runs until that time is up, and stays if the old leader calls it.

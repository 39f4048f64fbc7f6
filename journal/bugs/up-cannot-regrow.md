# With one node left, `up` could not add two

**Found by** an independent tester (a model) of the operators' tools. No release had it.

**How it showed.** Two of a local cluster's three nodes were lost and removed. After `up --nodes 5`, neither newcomer joined, and every command with `--dir` failed with "too few seeds answer".

**Cause.** A local cluster gave all its nodes as seeds. One member among three seeds is too few under the rule that a single seed must not decide which cluster a node is in.

**Fix.** Once any of its folders names the cluster, only the nodes whose folders do are seeds.

**Test.** `AcceptLossIT.aLoneSurvivorTakesTwoNewNodesAtOnce`.

**Cost.** None.

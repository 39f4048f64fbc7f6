# A restart beside a node with a very slow disk fails reads

**Found by** the first run of `bench gray`, on four nodes at 20,000 ops/s. 131,656 reads failed in the 20 s after the restart.

**Cause.** The rig leaves each shard one disk write a second, and a commit is two writes, behind those of cleaning. After three seconds the node said that it can't store, and [stepped aside](../sick-node.md).
Its peers sealed it out, so it no longer voted. When a second node then stopped, the partitions that both hold had one voter.

**Fixed** for an orderly stop, by [a vote by proxy](../proxy-vote.md). After a crash the keys have one node that works, and are refused.

**Test.** `SlowDiskScenariosTest`.

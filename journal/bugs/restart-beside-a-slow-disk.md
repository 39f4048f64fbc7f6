# A restart beside a node with a very slow disk fails reads

**Found by** the first run of `bench gray`, on four nodes at 20,000 ops/s. 131,656 reads failed in the 20 s after the restart.

**Cause.** The rig leaves each shard one disk write a second, and a commit is two writes, behind those of cleaning. After three seconds the node said that it can't store, and [stepped aside](../sick-node.md).
Its peers sealed it out, so it no longer voted. When a second node then stopped, the partitions that both hold had one voter.

**Why it is open.** A read consults two replicas, and the slow one has missed writes. Were it kept in, a read of any of those keys would wait for a write-back to its disk, and the restarted node for its fence.
A cure needs either reads from one sealed replica, or a stop that waits for as long as it is unsafe. `node safe-to-stop` and `node drain` already refuse.

**Test.** `SlowDiskScenariosTest`, expected to fail.

# A restart beside a node with a very slow disk fails reads

**Found by** the first run of `bench gray`, on four nodes at 20,000 ops/s. 131,656 reads failed in the 20 s after the restart.

**Cause.** The rig leaves each shard one disk write a second, and a commit is two writes, behind those of cleaning. After three seconds the node said that it can't store, and [stepped aside](../sick-node.md).
Its peers sealed it out, so it no longer voted. When a second node then stopped, the partitions that both hold had one voter.

**Fixed** for an orderly stop, by [a vote by proxy](../proxy-vote.md). After a crash the keys have one node that works, and are refused.

**Test.** `SlowDiskScenariosTest`.

## A disk that is slow, but not left out

**Open.** In `RestartBesideASlowDiskTest`, which is expected to fail, a commit takes as long as a read's timeout. This account comes from reading the code.

While the stopped node is away, the other two are sealed, so a read may return the slow one's older version. The returning node ends that seal when it fences, and votes only after the slow disk has saved its term and its fence.
Meanwhile a read that finds the two apart can't know that the newer version was never acknowledged. It must wait for the slow disk to store it.

Listing [without pacing](awaited-catch-up-is-paced.md) does not apply, since the wait is for the disk. A cure needs a new kind of reply, in which the returning node says that it has not voted since the seal. That has not been built.

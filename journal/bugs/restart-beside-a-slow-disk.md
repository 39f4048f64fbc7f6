# A restart beside a node with a very slow disk fails reads

**Found by** the first run of `bench gray`, on four nodes at 20,000 ops/s. 131,656 reads failed in the 20 s after the restart.

**Cause.** The rig leaves each shard one disk write a second, and a commit is two writes, behind those of cleaning. After three seconds the node said that it can't store, and [stepped aside](../sick-node.md).
Its peers sealed it out, so it no longer voted. When a second node then stopped, the partitions that both hold had one voter.

**Fixed** for an orderly stop, by [a vote by proxy](../proxy-vote.md). After a crash the keys have one node that works, and are refused.

**Test.** `SlowDiskScenariosTest`.

## A disk that is slow, but not left out

**Open.** In `RestartBesideASlowDiskTest`, which is expected to fail, a commit takes as long as a read's timeout.
A read that finds the two voters apart must wait for the slow disk to store the newer version, unless the pair is sealed. A trace showed two such spells.

| When | Failed reads | Cause |
|---|---|---|
| The node stops | 14 to 21 | It loses its vote as soon as the others leave it out. They are sealed only several commits of the slow disk later |
| It returns | About 6 | Its term ends the seal. It votes only after the slow disk has saved that term, and then its fence |

**Attempt that failed.** If one peer was far slower to save the term, and the other was [a trustee](death-as-the-third-returns.md), the replica voted once it had listed the trustee (7dd95c6b).
Listing then took 5 ms, and at first no read failed in the return. Other changes then shifted the timing, and 6 failed again, in the three seconds that the term alone can take. So it was undone.

**Left to try.** For the return, a new kind of reply, in which the node says that it has not voted since the seal.
During the stop, the slow disk may really lack writes that the two others acknowledged. The leaver would have to vote on reads under a fence that leaves it out, and every seal rests on its not doing so.

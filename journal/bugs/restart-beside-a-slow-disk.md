# A restart beside a node with a very slow disk fails reads

**Found by** the first run of `bench gray`, on four nodes at 20,000 ops/s. 131,656 reads failed in the 20 s after the restart.

**Cause.** The rig leaves each shard one disk write a second, and a commit is two writes, behind those of cleaning. After three seconds the node said that it can't store, and [stepped aside](../sick-node.md).
Its peers sealed it out, so it no longer voted. When a second node then stopped, the partitions that both hold had one voter.

**Fixed** for an orderly stop, by [a vote by proxy](../proxy-vote.md). After a crash the keys have one node that works, and are refused.

**Test.** `SlowDiskScenariosTest`.

## A disk that is slow, but not left out

**Fixed** for the return. **Open** for the stop. In `RestartBesideASlowDiskTest` a commit takes as long as a read's timeout.
A read that finds the two voters apart must wait for the slow disk to store the newer version, unless the pair is sealed. A trace showed two such spells.

| When | Failed reads | Cause |
|---|---|---|
| The node stops | 14 to 21 | It loses its vote as soon as the others leave it out. They are sealed only some six commits of the slow disk later |
| It returns | 6, and now none | Its fence ends the seal. It voted only after listing both peers, and the slow one first had to save the fence |

**Fix.** If one peer is far slower than the other to save the term, and the other is [a trustee](death-as-the-third-returns.md), the replica votes once it has listed the trustee (`Plan.withoutLaggard`).
That was already enough when the second peer was out of reach, and the rule that judges the answers is unchanged. It still pulls from both before it is whole.

**Cost.** None in format.

**What remains.** During the stop, the slow disk may really lack writes that the two others acknowledged. So the leaver would have to vote on reads under a fence that leaves it out, and every seal rests on its not doing so. That was not tried, and the test expects that part to fail.

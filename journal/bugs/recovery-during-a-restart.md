# A disk that recovers during another node's restart fails reads (open)

**Found by** a developer (a model), in traced runs of `bench gray`. On the Slice, 27,526 and 47,087 reads failed in the ten seconds after the slow disk was healed. On three one-core nodes 15,364 did.

**Cause.** A can't store, B has been stopped, and C reads [by proxy](../proxy-vote.md). B starts cold, and takes over ten seconds to list all its partitions.
If A recovers by then, A or B reserves a new term, which ends C's seal and its proxy. Neither votes until it has listed both others, so C is the only voter. The clients' repeats then slow those listings.

**Tried, and undone.** "Mend a sealed pair before a recovered third comes back" had B restart through the seal even if A answered, and A stay out until B was whole. Reads then went on in the simulator.
But an independent tester (a model) killed B just after its start. A could no longer fence without it, so two sound nodes served nothing until B was back, in four runs of four, against none of three before. That is worse than the bug.

**Test.** `RestartBesideASlowDiskTest` is expected to fail for reads beside a slow disk. That commit has three scenarios for this very order of events.

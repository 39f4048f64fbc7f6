# A disk that recovers during another node's restart fails reads

**Found by** a developer (a model), in traced runs of `bench gray`. On the Slice, 27,526 and 47,087 reads failed in the ten seconds after the slow disk was healed. On three one-core nodes 15,364 did.

**Cause.** A can't store, B has been stopped, and C reads [by proxy](../proxy-vote.md). B starts cold, and takes over ten seconds to list all its partitions.
If A recovers by then, A or B reserves a new term, which ends C's seal and its proxy. Neither votes until it has listed both others, so C is the only voter. The clients' repeats then slow those listings.

**Fix.** The pair is mended first. B restarts through the seal that holds its proxy, even if A answers (`Recovery`). A stays out and goes on seconding until B is whole (`Fencing`), and then returns beside a sealed pair, as usual.

**Why it is safe.** Both choices were already possible histories: B acts as if A were silent, and A as if its disk had recovered later.

**Cost.** A is back later by the time that B needs. If B never ends its catch-up, A waits 30 s before it comes back, and writes fail for that long.

**Test.** Three of `SlowDiskScenariosTest`'s scenarios, each with a break in `sim/teeth/proxy.txt`. The fix has not run on real processes. [The tail in failures](../tail-in-failures.md) has the runs that showed the bug.

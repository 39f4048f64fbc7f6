# A founder that died during `init` blocked its partitions

**Found by** an independent tester (a model) of membership.

**How it showed.** One of three founders died before the replicas had met. The other two served nothing until it was back or removed.

**Cause.** Founders ran R4 as after any start, and a first fence needs all three.

**Fix.** A founder's first process begins without a fence if one other member answers it, no disk is known bad, and the third has been silent for 3 s. The two then seal as usual. When all three run, they fence as before.

## Why it is safe

A fence voids the votes of earlier lives, and a catch-up gets back what they acknowledged. The process that made the copy has no earlier life. So it is as good as a replica that has been whole from the start, and has missed some writes.

| Danger | Guard |
|---|---|
| A later process, perhaps on a copy from just after the founding | The right is kept in memory, by the process that the charter names |
| A successor has already run under its id | A founder that has heard of another bid loses the right |
| It is frozen before anyone has heard of it, and thaws beside a successor (R10) | It bids the least that can be bid, so it ends at any fence that shows a successor |
| Whatever makes a whole replica start over | It loses the right with a bad disk, another placement or an accepted loss, and doesn't use it if it has been left out |

A founder may now serve at the first fence for long. So only that same process is spared [the wait for news of a removal](removed-pair-serves-again.md).

**Tests.** `FounderScenariosTest`, `FoundingTest.orBeforeItHasHeardOfTheCluster`, and three breaks in `sim/teeth/outages.txt`.

**Cost.** None in speed or format.

**What remains.** If the third died halfway through its reservation, the two serve but can't seal. So a restart of either still waits for it, as after [any death before a seal](outages-with-two-good-nodes.md).

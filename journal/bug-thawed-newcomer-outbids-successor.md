# A newcomer that thawed outbid its successor (open)

**Found by** a sweep: membership seed 26405750 at 0c796d40 did not converge. No answer was wrong, and one good disk kept every write.

**How it showed.** Node F froze just after it had joined, before it held any partition, and an empty node took its name and address. That one became a voter. When the first thawed, the two ended each other in turn,
and the successor came back with its disk counted as lost. Another member then died for good, so the partition waited for `accept-loss`.

**Cause,** from the seed's history and the code. A process takes a higher bid for a successor's only from its own first fence on (`OwnIncarnation`). The frozen one had never fenced, so it outbid the other as a successor would.
A fence that the successor's disk never saw then makes that disk an old copy. `status` had been healthy before the thaw, and rightly so.

**No fix was tried.** The replicas can't tell a process that has never fenced from a new one. The two need an order from elsewhere, such as their admission to the map, which is a change to the protocol.

**Test.** `SeedsTest.aNewcomerThatThawsDoesNotCostItsSuccessorItsDisk` is expected to fail. It replays the seed, so a change to the product may shift it.

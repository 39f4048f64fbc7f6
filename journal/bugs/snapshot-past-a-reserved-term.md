# A snapshot went unnoticed if the third node had only reserved the next term

**Found by** an independent tester (a model) of [the wait beside a lost disk](snapshot-beside-a-lost-disk.md).

**How it showed.** A is left out, and B is snapshotted. C dies while A comes back. A and B take writes. A is wiped, and B is put back. Acknowledged keys read their old values.

**Cause.** The snapshot said that A was left out, and only a peer's later *fence* ended that excuse. But a term opens once all have *reserved* it, and C never saw the fence.
Reading showed three more ways through: B's snapshot had itself reserved the term; B was the one left out, so that C's seal seemed to cover it; or B was a founder that had yet to fence.

**Fix.** A restarted replica may have voted in every term that a good member had reserved when it first heard from it (`FoundVote`). A founder counts as having voted.
So that its own reservation raises no doubt, an empty disk lets restarted members fence first.

**Rejected.** Counting every reservation that a peer shows. A pair that restarts beside the third's empty disk would then need an operator.

**Cost.** A member that crashes between reserving a term and its fence now waits for `accept-loss` beside a lost disk. So does a founder that restarts before its first fence. A rebuild may start one retry later. No format changes.

**Tests.** Four scenarios of `UnwitnessedRestartScenariosTest`, from `theSameIfTheThirdOnlyReservedThatTerm` on, and one of `FounderScenariosTest`, with breaks in `sim/teeth/snapshots.txt`.
The scenario in which B was the one left out passes without the fix too, so that way through has not been shown.

**The simulator's judge of waits** (`Mishaps`) took that cost for a needless wait in seed 678. It now allows the wait after a restart once a later term has been reserved, and still excuses no lost write. A reviewer [has checked that change](../loosened-tests.md#a-third-reading).

# A forgotten consumer came back, and pushed out a live one

**Found by** an independent tester (a model) of the feed.

**How it showed.** All eight names were in use. While a node was down, one was forgotten and a new one took its place. When the node returned, the old name was back, and the new consumer was refused.

**Cause.** A forgotten name leaves a mark, which outranks its hold. Marks and holds shared eight places, so the new name pushed out the mark. The node then brought a ninth hold, and the last by name was cut.

**Fix.** A partition's state has eleven places. The oldest marks go first, and then the holds that are furthest behind.

**An attempt that failed.** With sixteen, a returning member could never push out a hold. But the largest state then took 3,793 bytes, and the log's format allows 3,584.

**Test.** `ConsumersTest`.

**Cost.** A partition's state can be some 170 bytes larger. A node of 0.4.0 keeps only eight places, so beside it a partition that uses more is pulled in every round.

## With over three replaced

Their marks made room, and a returning member still brought those names back.

**Fix.** When all eleven places are taken, the oldest mark's date is a *horizon*. A name that the state lacks, and whose hold is no later, counts as forgotten. A new consumer with an older cursor is dated just after the horizon, with its end unchanged. The format is the same.

**Tests.** `ConsumersTest.itBringsBackNoneWhoseMarksHaveMadeRoom`, and `HoldScenariosTest.aNewNameWithAnOldCursorIsHeldThoughEveryPlaceIsTaken`.

**Cost.** That consumer's lag shows too short until it passes the horizon. The horizon goes when one of the eleven ends, so a member that is away beyond that can still bring back a name with a longer `--keep`.

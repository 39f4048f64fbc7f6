# Behind a link of 280 ms, an idle cluster saved no write

**Fixed** for a link that is long from the start, or grows in one step. **Open** for one that wavers as it grows.

**Found by** an independent tester (a model) of [the fix for overload](bug-crowd-swamps-replicas.md), which made it worse.

**How it showed.** A Java client with the default timeout of a second had every put refused as overloaded. Before that fix 64% were saved. At 150 ms all were.

**Cause.** A window took at most 200 ms for distance, and the rest for a queue. While a queue stands, a write sends its value only with twice its reservation's time left.

**Fix.** A steady delay of reads is taken for distance at any length, if the first cut did not change it or no reply has ever been quicker. Slow stores alone still count as a queue from 200 ms.
A write is refused if less time is left than the quicker of its first two steps took, so a link that is too long leaves nothing uncertain.

**Failed attempt.** Doubling only the part of a reservation's time above 200 ms saved nothing on a link that had grown: the writes spent their slack in line.

**Tests.** `CrowdTest.norIsOneThatAWriteOnlyJustCrossesInTime`, `norIsOneThatGrowsThatLong` and `aWriteThatCannotCrossALinkInTimeIsRefusedAndNotLeftUncertain`.

**Cost.** A client needs about two seconds to learn such a distance, and meanwhile refuses about half of its writes. One that starts during a steady overload may take the queue for distance, until it sees a quicker reply.

**Still open.** Another independent tester (a model) let a short link waver between 200 and 350 ms for two seconds, and then stay at 280. Nearly every write was refused for a further 8 to 15 s, and none was lost.
A client that has once seen a quick reply has one chance to take a delay for distance: the round after its first cut. `Window.endRound` misses it if those two rounds differ by a sixteenth.
No fix was tried. Taking any steady delay for distance is unsafe, since a crowd's standing queue is steady too. Left to try: a further trial cut whenever the delay has long been steady.
`CrowdTest.norIsOneThatWaversAsItGrows` is expected to fail.

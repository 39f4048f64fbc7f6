# Behind a link of 280 ms, an idle cluster saved no write

**Found by** an independent tester (a model) of [the fix for overload](bug-crowd-swamps-replicas.md), which made it worse.

**How it showed.** A Java client with the default timeout of a second had every put refused as overloaded. Before that fix 64% were saved. At 150 ms all were.

**Cause.** A window took at most 200 ms for distance, and the rest for a queue. While a queue stands, a write sends its value only with twice its reservation's time left.

**Fix.** A steady delay of reads is taken for distance at any length, if the first cut did not change it or no reply has ever been quicker. Slow stores alone still count as a queue from 200 ms.
A write is refused if less time is left than the quicker of its first two steps took, so a link that is too long leaves nothing uncertain.

**Failed attempt.** Doubling only the part of a reservation's time above 200 ms saved nothing on a link that had grown: the writes spent their slack in line.

**Tests.** `CrowdTest.norIsOneThatAWriteOnlyJustCrossesInTime`, `norIsOneThatGrowsThatLong` and `aWriteThatCannotCrossALinkInTimeIsRefusedAndNotLeftUncertain`.

**Cost.** A client needs about two seconds to learn such a distance, and meanwhile refuses about half of its writes. One that starts during a steady overload may take the queue for distance, until it sees a quicker reply.

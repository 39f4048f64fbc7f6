# Behind a link of 280 ms, an idle cluster saves no write (open)

**Found by** an independent tester (a model) of [the fix for overload](bug-crowd-swamps-replicas.md), which made it worse.

**How it shows.** A Java client with the default timeout of a second has every put refused as overloaded. Before that fix 64% were saved. At 150 ms all are.

**Cause.** A window takes at most 200 ms for distance, and the rest for a queue. While a queue stands, a write sends its value only with twice its reservation's time left.

**Fix.** None has been tried. A higher cap would let a client that starts during an overload take the queue for distance.

**Test.** `CrowdTest.norIsOneThatAWriteOnlyJustCrossesInTime`, expected to fail.

# With disputed clocks, a delete counted keys that had expired

**Found by** an independent tester (a model) of the fixes to clocks. 0.2.0 has it too.

**How it showed.** With one node frozen and another's clock an hour slow, `DEL` answered 1 for keys that had expired 7 s earlier. `GET` was refused, as it should be.

**Cause.** `Basis` took a time that was not settled to mean that the key existed, which is to go by the slower clock. [The fix for other answers](answers-rest-on-one-clock.md) had missed this one.

**Fix.** A delete whose key expires between the two clocks asks the third replica, and is refused after 300 ms, before it has sent anything.

**Test.** `DisputedClockScenariosTest.aDeleteDoesNotCountAValueOnTheWordOfOneSlowClock`, and `sim/teeth/deletes.txt`.

**Cost.** Such a key can't be deleted until the node is back or the clock is corrected. Nor can it be read meanwhile, and a plain `SET` still replaces it.

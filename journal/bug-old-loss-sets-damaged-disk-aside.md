# An old `accept-loss` set aside a damaged disk that had taken part in it

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A partition had a harmless accepted loss in its past. Later, 20,000 keys were written while n2 was down. Then n0 was wiped, and a bit flipped in each of n1's runs.
After `accept-loss n0 n1`, all of those keys were absent, and n1 kept 11,639 values that only `node discard` could touch. With no earlier loss, the same faults kept 10,027 keys.
The damage alone lost nothing, but left the partition on two copies.

**Cause.** A copy shows that it [took part in a loss](bug-disk-returns-after-accepted-loss.md) by the loss in its saved state, or by a position in its store's history.
Damage can take the state, and a damaged store forgot its history, so that no peer's cursor would count. With both gone, the copy seemed to have missed the loss.

**Tests.** `ReturnAfterLossScenariosTest.aDiskThatWasUsedStaysInUseThoughDamageTakesItsState`, as an expected failure.

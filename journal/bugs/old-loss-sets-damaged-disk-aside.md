# An old `accept-loss` set aside a damaged disk that had taken part in it

*What it left open is [cured](../scope-of-a-loss.md).*

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A partition had a harmless accepted loss in its past. Later, 20,000 keys were written while n2 was down. Then n0 was wiped, and a bit flipped in each of n1's runs.
After `accept-loss n0 n1`, all of those keys were absent, and n1 kept 11,639 values that only `node discard` could touch. With no earlier loss, the same faults kept 10,027 keys.
The damage alone lost nothing, but left the partition on two copies.

**Cause.** A copy shows that it [took part in a loss](disk-returns-after-accepted-loss.md) by the loss in its saved state, or by a position in its store's history.
Damage can take the state, and a damaged store forgot its history, so that no peer's cursor would count. With both gone, the copy seemed to have missed the loss.

**Fix, for the disks that the loss took in.** Damage now voids a store's openings by giving each the next odd id, and keeps how far each had got. No cursor matches them, as before.
Only `AcceptedLoss.leftOut` looks under the later ids too, so a damaged disk passes its test only if it had reached the position.

A copy that was set aside gave its own position with its empty listing, and a second loss recorded that as taken in. Once its state was gone, such a copy would now have been used. So it gives a position that is in no history.

| Option | Verdict |
|---|---|
| Use a copy that holds a counter above the loss's | A loss records its time, not its ceiling. Restarts and fast clocks put counters ahead of the time, so a disk that missed the second of two losses could pass |
| Use every copy that has lost its state | One that missed the loss would undo conditional writes |

**Tests.** In `ReturnAfterLossScenariosTest`, `aDiskThatWasUsedStaysInUseThoughDamageTakesItsState`, and two scenarios in which a damaged disk must stay aside. `DamageTest` covers repeated damage. The breaks are in `sim/teeth/losses.txt`.

**Cost.** A damaged store's manifest keeps its openings, 16 bytes each and 64 at most, as any other does. No layout or message changes.

**Still open.** Damage that takes the state still sets aside a disk that can show none of the loss's positions: one that was first filled after the loss, one that has restarted so often
that the opening has left its manifest, or one whose damage cut that opening short. If it held the last copy of a write, a second `accept-loss` goes on without that write.
`soDoesADiskThatWasFilledAfterTheLoss` shows it, as an expected failure. A cure needs the last loss saved apart from the state, which changes the format.

**The fix caused a smaller bug,** which an independent tester (a model) found. A copy that is discarded while a peer still rebuilds after the second loss is set aside again, since that peer records the loss with no position of it.
Nothing is lost, and a second `node discard` ends it, so the fix was kept. `oneDiscardSufficesThoughASecondLossIsStillBeingRebuilt` is expected to fail.

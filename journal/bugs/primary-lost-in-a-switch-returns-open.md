# A primary that was lost during a switch returned open

**Found by** an independent tester (a model) of the standby, on real processes.

**How it showed.** The source died after a switch had closed it, and the operator promoted the standby. When the source returned, the waiting switch gave up and opened it. Both took writes.

**Cause.** The switch did not look at the standby again. The mirror had exited, since it took a closed source for a safe one.

**Fix.** Once the source has answered, a switch that gives up looks at the standby, and leaves the source closed if that is a primary.
The switch may be cut off from the standby, so the mirror also stays for a closed source. When that returns, the mirror closes it above all that a command under way can do (`WriteGate.fenced`), unless it has been a standby since or the promotion was taken back.

**Dropped,** on paper. The lowest gate above the last that the mirror saw is not enough, since it may not have seen the switch at all. To leave the source closed whenever the standby is silent would let the loss of the standby stop the primary.

**Tests.** In `RoleChangeScenariosTest`: `aSwitchLeavesItsSourceClosedIfTheStandbyWasPromotedMeanwhile`, `aMirrorClosesASourceThatWasLostDuringASwitch` and `aMirrorClosesALostSourceAboveASwitchThatItNeverSaw`.

**Cost.** A switch whose standby is silent stops writes for 1 s longer. A mirror that stalls just before its second gate can close the source after one later `open` or `rejoin`, which must then be repeated.

A switch that couldn't see the promotion [still opened the source](switch-misses-a-promotion.md), so the second dropped option was taken after all.

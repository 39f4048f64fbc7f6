# A mirror without a cursor missed a loss whose mark was lower

**Found by** an independent tester (a model), on real processes of 0.5.0.

**How it showed.** After a loss and `standby resync`, but before the mirror ran, the primary went on from older folders by `node adopt --force`. The mirror then overwrote and deleted the last copies at the standby.

**Cause.** Without a cursor, it stopped only at a mark above the one in the standby's gate. The restored folders had forgotten that loss, so the new mark was lower.

**Fix.** The gate saves the highest [name](repeated-loss-mark-rolls-back-standby.md) of the source's losses, plus a digest of them all. A mirror whose first copy has not ended reads nothing until the source shows just that number, and then compares each step with what its partition showed (`SourceLosses`).
Where no loss has a name, the number is the highest mark, as in the gates that 0.5.0 saved.

**What lost.** Names alone, since they rise with the time. That cured the case, but not with the clocks set back.

**Cost.** If the source has ever had a loss, a mirror that has yet to finish its first copy starts only while every partition of the source is served.

**Tests.** `aMirrorWithoutACursorStopsAtALowerMark` and `aMirrorWithoutACursorStopsAtALossThatSeemsEarlier`, in `RestoredSourceScenariosTest`.

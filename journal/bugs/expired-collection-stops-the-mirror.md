# One expired collection stopped the mirror

**Found by** an independent tester (a model) of the standby, from a lead of a model that read the code.

**How it showed.** With one standby node down and another's clock 2 s ahead, the mirror repeated the write of an expired hash for ever, and soon copied nothing else.

**Cause.** A collection is copied by the conditional write `Restore`. While clocks disagree, any conditional write was refused whose fixed expiry might have passed.

**Fix.** A lone `Restore` needs no time. It stores its expiry, as the plain write of a string does. If the time is known, an expired one now also ends the key for the commands after it.

**What lost.** Going by the slower clock. A disputed reply shows only the later one.

**Test.** `ChangeTest.anExpiredCollectionIsRestoredWhileTheClocksDisagreeAndIsFoundByNoLaterCommand`.

**Cost.** None.

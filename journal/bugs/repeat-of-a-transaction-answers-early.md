# A transaction's repeat was answered before its time had come

**Fixed.** It was never released.

**Found by** seed 160 of the simulator's conditional mode, after other changes had shifted its schedule. A transaction's answer rested on a time that was 4 ms ahead of every clock. A life could so be up to 8 ms too long.

**Cause.** A home puts a draft's time a little ahead, and holds the answer until then (S16). The coordinator had sent the request to that home twice. Only the copy that was drafted was held, and the other was answered at once.

**Fix.** Every copy waits for the time of the one that was drafted (`Lineup.onApplied`), as those of a single key's request already did.

**Cost.** None.

**Tests.** `TransactionClockScenariosTest`, whose five seeds failed without the fix, and a break in `sim/teeth/transactions.txt`.

# A debt beside an emptied index stopped the node

**Found by** another developer (a model), with seed 71300217, within an hour of the change that caused it. No release had it.

**Cause.** `DebtBook` worked out the bound on tombstones from the index's bytes and its share of the budget. With an emptied index that was 0/0. The result became an urgency, and `Buckets.refill` threw on it.

**Fix.** The bound is no longer undefined for an empty index.

**Test.** That seed failed before the fix, and passed after it. There is no test of its own.

# With one node cut from its peers, deletes of expired keys are refused (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** A gateway still reached all three nodes. Up to 19 of 400 deletes, each 0.1 s after its key's expiry, were refused with "the key is expiring".

**Cause.** The cut node can't prove that the time has come. Each retry may pick it again, and never the third node.

**Fix.** None yet. A request that finds its key expiring could ask the third.

**Test.** `ExpiringKeysTest` is expected to fail.

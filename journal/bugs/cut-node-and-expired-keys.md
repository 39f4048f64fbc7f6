# With one node cut from its peers, deletes of expired keys were refused

**Found by** an independent tester (a model), on real processes.

**How it showed.** A gateway still reached all three nodes. Up to 19 of 400 deletes, each 0.1 s after its key's expiry, were refused with "the key is expiring".

**Cause.** The cut node can't prove that the time has come. Each retry may pick it again, and never the third node.

**Fix.** A delete that finds its key expiring keeps its votes and asks the third replica, as it already did when clocks disagree. `Basis` takes any two votes that settle it.
Avoiding the replica that lags was not tried: at an ordinary expiry, that is a sound one.

**Test.** `ExpiringKeysTest`, and a break in `sim/teeth/clocks.txt`.

**Cost.** A delete at the moment of an expiry asks three replicas instead of two.

# After restarts in a network cut, `status` says that the wait ends by itself (open)

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Three nodes were killed, and started behind a firewall that kept them from each other, but not from the operator. Every partition was unavailable. `status` said of each node that it "can't vote until it hears from" the others, and "it ends by itself". It lasted until the rule was removed.
In simulation, one node cut off or one broken link does the same. The warning that the map has no leader has that remedy too, in a cut with no restart. The counts and `healthy` are right after the restarts, and no data is at risk.

**Cause.** `Diagnosis` blames the network for a long wait only if the awaited peers are whole, and only whole replicas report whom they can't reach. After a crash of all three, none is whole.

**Fix.** None yet. Replicas that wait should report whom they can't reach, or `Diagnosis` should tell this wait from one for a peer that is busy catching up. Until then, check the network if nodes that are up wait for each other for over 20 s.

**Test.** `StatusInACutTest` is expected to fail.

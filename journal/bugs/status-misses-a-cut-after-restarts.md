# After restarts in a network cut, `status` says that the wait ends by itself

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Three nodes were killed, and started behind a firewall that kept them from each other, but not from the operator. Every partition was unavailable. `status` said of each node that it "can't vote until it hears from" the others, and "it ends by itself". It lasted until the rule was removed.
In simulation, one node cut off or one broken link does the same. The warning that the map has no leader has that remedy too, in a cut with no restart. The counts and `healthy` are right after the restarts, and no data is at risk.

**Cause.** `Diagnosis` blames the network for a long wait only if the awaited peers are whole, and only whole replicas report whom they can't reach. After a crash of all three, none is whole.

**Fix.** Replicas that wait report whom they can't reach. A map that has had no leader for 30 s while all nodes run now points at the network and the disks, and a node that alone hears no leader is named.

Some ten other waits had the same remedy, such as a move's handover, a lost copy and an old map. Each is a wait for other nodes, so one rule covers them: `status` promises that a wait ends by itself only if it lists nothing that needs an operator. Working out what each wait depends on would have repeated the replicas' rules in the tool.

**Test.** `StatusInACutTest`.

**Cost.** Beside unrelated trouble, a wait that will end is said only to be one that may last.

**What is left.** A node whose disk hangs while it opens its stores still shows as opening them, since its report has no time for that.

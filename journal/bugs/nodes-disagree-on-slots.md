# Nodes disagreed for a minute on the slots of one that had returned

**Found by** the developer (a model) of [the wait for warmth](../slots-on-holders.md#nodes-that-disagreed).

**How it showed.** A node that had just joined, or shared no partition with the returning one, gave it slots while the others did not. A client that asks any node then shifts keys to and fro, and each shift can reorder unawaited commands.

**Cause.** A returning node was left out until it was warm, but only by those who had seen it down. Three patches tried to let the others guess that past.

**Fix.** The wait is gone, with its patches. `Absences` goes by who answers now. Once a loop has been asked for the topology, it probes the nodes that it has not heard for a second, so it also knows of those that it has no requests for.

**What lost.** A mark in the map would keep the wait. But it needs the leader at every restart, and nobody had measured a gain from waiting.

**Tests.** `ClusterModeTest.aNodeThatSawAnOutageThenSaysTheSameAsOneThatDidNot` and `aNodeFindsOutThatAnotherIsDownThoughItHasNoRequestForIt`. The tests of the wait went with it.

**Cost.** A restarted node coordinates for cluster clients from their next refresh, while its code is cold. [One run](../redis-topology.md#shards-as-nodes) from before the wait had a p99 of 63 and 21 ms for two windows then.
Nodes still notice a death or a return a few seconds apart.

# `node remove` failed with "a has a leader"

**Found by** a run that printed it, and reproduced in the simulator by a developer (a model).

**How it showed.** With most of the map's seats down, the command ended with those words alone. It had not removed a running node, and worked when it was repeated.

**Cause.** The command rebuilds a map that has had no leader for 8 s, and looks again every 0.4 s. Until the new group has elected one, that still holds, so it began a second rebuild. The nodes rightly called that off, and the command took it for a failure. A rebuild that the nodes had begun themselves did the same.

**Fix.** The command goes on waiting for the leader, within its minute. The rules for a rebuild are unchanged.

**Test.** `MapQuorumTest.aRemovalWaitsForTheElectionInAGroupThatWasJustRebuilt`.

**Cost.** None.

# A member whose copy is set aside keeps a spare node from being used

**Found by** an independent tester (a model) of the fixes to `accept-loss`, on real processes. It showed in both runs, and the control passed.

After a second accepted loss, [a member's given-up disk](given-up-disk-counts-as-the-good-copy.md) was rightly set aside. But all 16 partitions stayed unavailable until `node discard` was run, 50 s later. All 400 keys were then right.

**Cause.** The map begins no move while a member is behind, and one that is set aside never catches up.

Lifting only that failed: the move was made and undone about once a second. A promotion needs the pledges of two old members, a member pledges only after its fence, and this one never fences.

**Fix.** Beside a removed member, a copy that is set aside holds up no move. It also pledges without a fence, but only once the third member and the newcomer both have.
The fence guards against a member that has forgotten going on to a later epoch. With one of the others removed and the other pledged, nobody can have gone on with it. The newcomer still needs the operator's word before it votes, and takes nothing from that copy.

**That was incomplete,** as another tester (a model) showed. If the third member had sealed the copy out, its word that the copy was behind still held up the move. The first test missed this, since its third member was wiped.
So the node now tells the leader which of its copies await a spare, and the leader passes over what peers say of those. Ignoring peers' word beside every removed member was simpler, but would start moves between two members that can't reach each other.

**Tests.** `SecondLossScenariosTest.aSpareTakesTheRemovedMembersPlaceBesideACopyThatIsSetAside` and the one after it, with three breaks in `sim/teeth/losses.txt`.

**Cost.** A node's note to the leader has one more field, which 0.4.0 passes over.

# After all of a partition's disks and the map were lost, its holders waited for each other for ever

**Found by** seed 9303943 of the simulator with `--membership`, which wipes more disks than the promises allow.

**How it showed.** The partition served nothing, and `status` said that its members waited for a newcomer that was running. No answer was wrong.

**Cause.** Every holder had only hearsay for its placement, from maps that forked. The members and the newcomer each had epoch 3 with another leaver, so they refused each other's answers (R11).
The real map had the same members at epoch 1. Holders follow only higher epochs, and the map rises above a fork only when a holder disputes it, which took a ratified tenure.
That could not come either: the members found one after `accept-loss` only once every holder answers.

**Fix.** Hearsay is enough to dispute a placement that has the holder's own members. The settlement changes no member, and any higher epoch of the same members is safe to follow.

**Test.** `holdersWithRivalHearsayOfTheMapsMembersComeToAgree`, which scripts the state and replaces the test that replayed the seed. The break is in `sim/teeth/map.txt`.

**Cost.** None known. Such a dispute aborts a move that the map has under way, as any other does.

# After all of a partition's disks and the map are lost, its holders can wait for each other for ever (open)

**Found by** seed 9303943 of the simulator with `--membership`, which wipes more disks than the promises allow.

**How it shows.** The partition serves nothing, and `status` says that its members wait for a newcomer that is running. No answer is wrong.

**Cause,** from the seed's last messages. Every holder has only hearsay for its placement, from maps that forked. The members and the newcomer each have epoch 3 with another leaver.
So they refuse each other's answers (R11), and the members can't fence without the newcomer. Why neither side gives way to the present map has not been traced.

**Fix.** None has been tried.

**Test.** `SeedsTest.holdersWithRivalHearsayComeToAgree`, expected to fail. It replays that seed, so a change of the draws can hide the bug without curing it.

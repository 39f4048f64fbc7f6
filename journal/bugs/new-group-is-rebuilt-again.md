# A map's new Raft group was rebuilt again before it had elected a leader

**Found by** `MapQuorumTest.aRemovalWaitsForTheElectionInAGroupThatWasJustRebuilt`, when other changes had shifted its timing.

**Cause.** `node remove` takes a group for lost after 8 s without a leader, but counted those from before its own rebuild. The nodes defended the new group for only 5 s. The test holds votes up for just that long, and had passed because the election won a race of 200 ms.

**Fix.** The command gives its new group those 8 s afresh. The test is unchanged.

**Failed attempt.** Having the nodes defend a new group for 8 s also delayed the admission of new disks, which `FoundingTest` noticed.

**Cost.** The command repeats a failed rebuild about 3 s later.

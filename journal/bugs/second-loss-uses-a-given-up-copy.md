# A second `accept-loss` merged a copy that the first had given up

**Found by** an independent tester (a model) of membership, on release 0.4.0.

**How it showed.** A node was off and removed at the first loss, and was started for the second. Its old values undid 200 acknowledged increments and 200 deletes, which a whole member still held.

**Cause.** A copy was [set aside](disk-returns-after-accepted-loss.md) only when its node heard of the loss from a holder, and holders ignore a removed node. A node that started as a removed one did not read its saved states either, so it offered even a copy that was already set aside.

**Fix.** `OfferedCopy` gives one verdict, for the command's count, for what is served to a salvage, and for whether a removed node stays.

Judging by the loss in the caller's standing cures the case as it was found, but not if every member has forgotten that loss. So each node also tells the command the last loss that it knows of, from its state or else from its manifest.
The command asks again with the latest, and its order passes that to the members, who set aside a disk of their own that it left out. A good member's record goes before any other, since a map that has forgotten its count can give a later loss a lower mark. That [proved too trusting](given-up-disk-counts-as-the-good-copy.md).

**Tests.** `SecondLossScenariosTest` and `LossTest`, with breaks in `sim/teeth/losses.txt`.

**Cost.** One more round of questions for partitions that have had a loss, and about 200 bytes for each in three control messages. A removed node on release 0.4.0 can't judge its copy, so after an earlier loss the command refuses until that node is upgraded or stopped.

**Limit.** If no running node remembers the earlier loss, nothing that was written since is left either, and the copy is used.

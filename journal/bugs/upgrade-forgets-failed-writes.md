# After an upgrade with a node away, a failed write undid a conditional one

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Under 0.2.0, ten `SET`s reached only one node, which then died. The other two were upgraded, and `GETDEL` deleted the keys. When the third returned, all ten were back.

**Cause.** A sealed pair saves [which versions the third may hold](failed-set-undoes-conditional.md). 0.2.0 saved none, and that was read as "there are none".

**Fix.** A state of an earlier format whose fence leaves a member out takes every key for reserved, up to the highest counter that release could have used.

**Test.** `LapsedWriteScenariosTest.aNodeThatIsAwayDuringAnUpgradeIsWaitedFor`, with a break in `sim/teeth/reservations.txt`.

**Cost.** After such an upgrade, that node's keys refuse conditional writes until it is back or replaced, or the key gets a plain write.

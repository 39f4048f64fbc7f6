# After a spell of slow disks, every write was refused for 3 s more

**Found by** an independent tester (a model) of [the fix for overload](crowd-swamps-replicas.md), which caused it.

**How it showed.** Syncs took 600 ms for 1.5 s. The disks healed, and an idle cluster refused every `SET` as overloaded for about 3 s, in 3 of 5 spells.

**Cause.** A write is refused if the last store's delay says that it would end uncertain. Only another store could correct that, and none was sent.

**Fix.** That delay counts only for as long again, by when its queue has drained.

**Test.** `CrowdTest.writesAreTakenAgainSoonAfterASpellOfSlowSyncs`.

**Cost.** While disks stay that slow, more writes are tried, and may end uncertain.

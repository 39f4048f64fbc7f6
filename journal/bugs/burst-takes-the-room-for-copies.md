# A burst of new keys left a small index full for good

**Found by** a developer (a model), in a scenario of a standby with an index of 64 KiB.

**How it showed.** The standby had filled with expiring keys. Once the first were purged, all three replicas were full of different tombstones, purged none, and took no new key.

**Cause.** A write was admitted if the index had any room, and a key counts only once it is durable. So the mirror's 300 waiting writes were all admitted, and took the indexes from 80% to 141% in 8 ms, each with other keys.
Copies may go to 125%. No replica could take what it lacked, and a purge needs them equal. A primary can stall so too. It takes new keys in flight that would fill about a quarter of `index`.

**Fix.** A replica admits a new key only while the writes that it has admitted, and not yet stored, would leave its index under 106%. It knows them by their reservations. Otherwise it says that it is busy, at the write's first step.

**Tried first:** to count the keys that wait for the log. One seed of five still stalled. Replicas purge at different moments, so two admitted a burst with little room, and the third stored more of it than they could copy.

**Tests.** `FullIndexScenariosTest.aBurstOfNewKeysLeavesTheRoomForCopies` and `StandbyExpiryScenariosTest.aStandbyThatFilledWithExpiringKeysGoesOnOnceTheyHaveExpired`. Each also passed 80 seeds.

**Cost.** A burst into the last of the room is slowed or refused as overload. Overwrites in flight count as if they were new keys. No message or format changed.

**Not changed.** Replicas that are already stalled so need a restart with a larger `index`. Conditional writes in flight are not counted.

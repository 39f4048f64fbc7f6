# A key whose life was extended is absent from a standby (open)

**Found by** the developer (a model) of the standby, who listed it as a limit. A checker (a model) saw that it is no stale read, since the key was never absent at the source.

**Cause.** The standby expires the value by its own clocks, before the mirror has brought the extension.
A promotion makes nothing worse of it: the extension counts as a write that was not mirrored.

**Test.** `StandbyScenariosTest.aKeyWhoseLifeIsExtendedStaysInTheStandby` is expected to fail.

## Tried and undone: only the mirror ends a life

In 15c84a57 a standby's replicas swept nothing, and refused a read of a key whose time was up. The feed gives each expiry as a delete, so the mirror was to end the doubt either way.

Reads of a key that really had expired were refused for the mirror's lag, and so were scans that met one.
Backups and feeds still expired the key: when they were refused too, a backup of a standby whose source is lost never ended. So did a mirror that was about to replace it. Other readers were therefore also refused an expiry's tombstone.

An independent tester (a model) then showed two outages on real processes.

- **A standby that filled with expiring keys never recovered.** After all had expired, 0 of 100 later writes were copied, against 100 to a standby of 0.4.0. Only the mirror's deletes could make room. But with 64 stuck writes, all new ones stand back (`Writes.standsBack`), and the one that keeps trying is a put that needs room.
- **After a switch, keys that had expired long before were refused.** Named consumers kept the old primary's tombstones. The new primary had purged its own, so its mirror had no delete to bring. At a lag of 0.3 s, 20 of 20 such keys were refused.

`StandbyExpiryScenariosTest` has both: `aStandbyThatFilledWithExpiringKeysGoesOnOnceTheyHaveExpired` and `aKeyThatExpiredBeforeASwitchIsAbsentFromTheNewStandby`. Each failed in 5 of 5 seeds with the change. Without it the second passes. In the first, the values are swept again, and it met [another stall](burst-takes-the-room-for-copies.md), which is fixed.

Two quick repairs were dropped on paper, and neither was run:

- To let deletes pass stuck puts. Once stuck lines hold 48 MiB, the feed passes over their partitions, and the deletes are never read.
- To refuse no tombstone. A backup, a feed or the mirror's own write would then bring the wrong answer back at once.

So was a comparison of the expiry with the mirror's checkpoint. That is a key of another partition, and comes no sooner than the delete.

**Left to try.** A standby must get the room of expired keys back without its mirror, and must tell a tombstone that it made as a standby from one that it made as a primary. Their versions don't say.
It might make none if the feed gave a due value with its expiry, and the mirror replaced one without expiring it.

## Dropped on paper: refuse a read, and change nothing else

The idea: a standby refuses to say "absent" of a key whose life ended after the time that its mirror has copied up to. It was not built.

- The sweep replaces a due value by a tombstone at once, and that keeps no time. To refuse every expiry's tombstone is the second outage above.
- The purge then takes the tombstone, and nothing tells the key from one that never was. A mirror that is away for minutes brings the wrong answer back.
- A partition could keep the latest expiry that it has swept, and refuse every "absent" while the mirror is behind that. This gives no wrong answer. But where keys expire all the time, it refuses nearly every read of an absent key.

What might work is that mark, with a sweep that stays behind the mirror's time unless room is short. Each partition would need to be told that time, and to save and hand on the mark. That is a change of the protocol and of the saved state.

**Checked** by an independent tester (a model) who did not write it. The reasons against a refusal are sound. The first outage predates [the mirror's line for deletes](mirror-waits-for-one-stuck-write.md), so the undone fix might now cause only the second.
Serving the value until the mirror deletes it was not tried either. It would end a life late on a standby.

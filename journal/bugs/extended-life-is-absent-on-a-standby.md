# A key whose life was extended was absent from a standby

**Verdict.** Only a primary ends a life. A standby serves an overdue value, with a `PTTL` of 1, until the mirror brings its delete or the cluster is promoted. No message changed, so clients of 0.5.0 get the cure too.

**Found by** the developer (a model) of the standby, who listed it as a limit. A checker (a model) saw that it is no stale read, since the key was never absent at the source. A tester (a model) later paused the mirror for 12 s, and all 200 keys that were being renewed vanished.

**Cause.** The standby expired the value by its own clocks, before the mirror had brought the extension.

**Fix.** `Partition.endsLives` is false on a standby. Its replicas then sweep nothing and make no tombstones. A vote on an overdue value shows a time just short of that value's end, so the coordinator needs no new rule. A vote for a write shows no time: a delete would otherwise wait for a replica that lacks the value to agree that it has expired.

**A full standby.** It now gets room only from its mirror, so that outage had to go first. Once stuck writes hold 48 MiB, the mirror stops reading their partitions. It now sweeps those instead, as it does after missed deletes: it scans both clusters, and deletes the keys that only the standby has. No pass of the feed can then show a loss at the source, so it asks the source's gates after the scans.

| Option for a full standby | Why not |
|---|---|
| Keep only the keys of stuck writes, and read them again later | Memory still grows with the keys, so the feed would block later instead of never |
| A second reader that takes only deletes | It reads every value again in each round, and deletes of keys that never arrived need room themselves |
| A flag in each vote, in place of the stopped time | Older clients would refuse such reads |

None of those three was built.

**Tests.** `StandbyScenariosTest.aKeyWhoseLifeIsExtendedStaysInTheStandby` and `StuckMirrorScenariosTest.evenBehindDozensOfMegabytes` were expected failures. `StandbyExpiryScenariosTest` has the rest. Four breaks are in `sim/teeth/full-index.txt`.
Two older tests asserted that a standby expires keys by itself, in a backup and before an extension arrives. They now assert the new rule.

**Cost.** A standby shows a key for the mirror's lag after it has expired, and holds it for as long as no mirror runs. Its backups include such keys, and a restore drops them. A blocked mirror scans its blocked partitions in both clusters again and again, as background work.

**Checked** once on real processes, by a tester (a model) who did not write it. 600 strings, hashes and sorted sets with lives of 10 s were renewed while the mirror was paused. No read missed one: commands, scripts, transactions and scans, through nodes and a gateway of 0.5.0, and `get` in both releases' Java clients. The commands were repeated after a restart, a death and a rebuild in the standby, and on both sides of a switch. Expired keys went once the mirror was back, and at a promotion.
A standby with room for 6,175 of 25,000 expiring keys had not caught up about 80 s after their lives ended, when that run was cut off. It ran at idle priority, so that is not yet a find.
The two changed tests are as strict as the rule allows, except that the backup's asserts only that the overdue key is there, and not its value.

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

## Dropped on paper: refuse a read, and change nothing else

The idea: a standby refuses to say "absent" of a key whose life ended after the time that its mirror has copied up to. It was not built.

- The sweep replaces a due value by a tombstone at once, and that keeps no time. To refuse every expiry's tombstone is the second outage above.
- The purge then takes the tombstone, and nothing tells the key from one that never was. A mirror that is away for minutes brings the wrong answer back.
- A partition could keep the latest expiry that it has swept, and refuse every "absent" while the mirror is behind that. This gives no wrong answer. But where keys expire all the time, it refuses nearly every read of an absent key.

What might work is that mark, with a sweep that stays behind the mirror's time unless room is short. Each partition would need to be told that time, and to save and hand on the mark. That is a change of the protocol and of the saved state.

**Checked** by an independent tester (a model) who did not write it. The reasons against a refusal are sound. The first outage predates [the mirror's line for deletes](mirror-waits-for-one-stuck-write.md), so the undone fix might now cause only the second.

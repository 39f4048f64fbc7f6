# `accept-loss` dropped conditional writes that a disk still held

**Found by** an independent tester (a model) of suspected losses, for a damaged member, and by an independent tester (a model) of the core, for a removed node that still ran.

**How it showed.** A node died during a purge. The other two acknowledged 1,000 `SET NX`. One of their disks was then wiped and the other damaged or removed. After `accept-loss`, 174 to 307 of the keys were absent.

## Cause

`Sift` and `Salvage` take an entry for a deleted key if the good copy lacks it and its counter is at or below the settled floor. That assumes that every later write exceeds the floor, and two kinds of conditional write did not:

- one on a tombstone that its own voters had yet to purge, since it kept the tombstone's counter;
- one on an absent key, whose voters had not heard that the floor was settled.

## Fix

The assumption is made true.

- A result on a tombstone at or below the settled floor ranks just above that floor, as one on an absent key does.
- A purge first settles its floor. It removes tombstones only after it has pulled from both peers, each showing that floor, and they have pulled from it again. That second floor is saved as `forgotten`.
- A replica refuses a proposal that was planned under an older settled floor.
- After an accepted loss, only entries at or below `forgotten` are doubted. Otherwise the settled floor still applies, since it also rules out failed writes (C9).

A sealed pair purges with no second exchange, since each of the two holds every acknowledged write while the seal lasts. One window follows from that: one of the pair dies before its partner hears of
its purge, the third comes back through a witness, and both of those then lose their disks.

A catch-up after an accepted loss also raises the [ceiling on counters](failed-write-outranks-later.md) by the time of day, since the ceiling may have gone with the disks.

## What lost

| Option | Why not |
|---|---|
| Store the era with each result | Four bytes for every such entry, in the index and in all three file formats |
| Keep every doubtful conditional result | An old disk would bring back each deleted counter and lock |
| Keep what lies past the good copy's cursor | Wrong after a pair's purge, and a former member has no cursor |

## Tests

`AcceptLossScenariosTest`: `aConditionalWriteIsKeptAlthoughOnlyTheGoodCopyKnewOfASettledFloor`, `aConditionalWriteIsKeptAlthoughTheGoodCopyPurgedItsKeyFirst` and `soIsOneThatOnlyARemovedNodeStillHolds`.
The breaks are in `sim/teeth/accept-loss.txt`.

## Cost

Tombstones stay about two rounds of repair longer, some 6 s on top of two minutes. A round that is under way as a floor settles starts again. Eight bytes in a partition's state, in data format 4.

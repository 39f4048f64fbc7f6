# A reservation outlived its write, and held up its key's conditional writes

**Found by** an independent tester (a model), on real processes. Two other forms were [known from the design](../two-round-write.md), and a reviewer (a model) read a fourth in the code.

**How it showed.** One node was killed, and a second paused before the seal. Some keys whose `SET` had been refused then refused `INCR` until the dead node was back.

## Cause

A seal strands the reservations that are open, and none of those can lapse: the absent node may hold the value. Only the write's coordinator knows better, and its word went astray in five ways.

| How | Fix |
|---|---|
| A release ended only open reservations | It ends stranded ones too, and that is saved |
| The partner had copied the reservation, or a list or a waiting request brought it back | All three members are told. A shard remembers its last 16,384 releases (`EndedWrites`) |
| A seal merged all of one key's reservations, and a merged one has no writer | A list names each write |
| The link was down, full or about to break | The coordinator keeps a release until a later call is answered (`Releases`) |
| A write was saved, but a third replica had proposed a higher version for it and missed its value | A write that asked for more than two proposals releases them, unless the third stores its value |

No message has changed. A node of 0.4.0 merges the longer lists, and ignores the releases that it can't use.

## What lost

| Option | Why not |
|---|---|
| Drop what the sealed partner's list lacks | Each copies the other's list, so both could have it back before either was sealed |
| Release after every write that was hedged | Tried. No window counts those messages, and 120 writes of an overloaded crowd ended uncertain or late (`CrowdTest`) |
| Answer releases | A node of 0.4.0 never would |
| Have the pair write the key again above the reservation | A large put counts any higher version as its acknowledgement, and could then vanish |

**Tests.** `LateReleaseScenariosTest`, two cases of `LaterWriteScenariosTest`, and six breaks in `sim/teeth/later-writes.txt`.
The case of a lost release used to keep the coordinator from every node for ever. Nobody can tell that from a write whose value reached the absent node, so the release is now lost with a connection. The other case was changed in the same way, which [hid a bug](lost-datagram-leaves-a-reservation.md).

**Cost.** Up to two more small messages for a refused write, and three for a hedged one that a replica misses. Up to 1.5 MB a shard.
A saved state falls back on [its filter](stranded-writes-hold-every-key.md) at about 40 stranded writes, where it took 40 keys.

## An orderly stop

**Found by** a fixer (a model) of planned changes, in the simulator.

**Cause.** The release of a saved write waits up to 2 s for the third replica's answer. A coordinator that was closed meanwhile dropped it. A gateway, and a node that had handed over its data, never closed theirs at all.

**Fix.** Closing sends those releases before it closes any link, and both now close their coordinators as they end. That costs three small messages for each such write.

**Tests.** `LaterWriteScenariosTest.norOneWhoseCoordinatorIsClosedJustAfterItsPutIsSaved`, with a break. `ShardLinkTest` checks that a link's last message arrives.

[A later fix](proposal-overtaken-by-its-store.md) ended that wait, and lists what remains.

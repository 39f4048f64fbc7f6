# A proposal that its write did without held up the key's conditional writes

**Verdict.** It is cured wherever the coordinator is of this release, and at a seal if one of the key's three nodes is. Clients and nodes of 0.5.0 keep it among themselves. `RollingUpgradeIT` was not changed.

**Found by** CI. In `RollingUpgradeIT`, 0.5.0's Java clients had seven conditional writes refused: "an earlier write of the key may yet take effect". No write had failed. A node of this build was stopping, and the other two ran 0.5.0.

## Cause

CI kept no record, so its run can't be replayed. We ran 0.5.0's own jars in the simulator, with two or three puts of each key at once, a conditional write after them, and one orderly stop.
That refusal came in 9 of 1,800 stops, and in none of 700 runs without a stop. All nine had this history:

1. A put asks P for a proposal. P is saving its state, so the request waits, and the put goes on with the other two.
2. Its store does not wait. It reaches P first, and so does that of a second put with a higher version.
3. P makes the proposal, above both. Nothing ends it, since the key now has another writer.
4. The coordinator sends no release, since P has answered its last request with something other than "no".

In eight, P had taken the store. In one, P was saving the seal itself: it declined the store, was asked to reserve again, and agreed. That one fits CI's times best.
With three nodes a conditional write soon asks the other two. Once one is out, it can't.

## Fix

| Way | Cure |
|---|---|
| The coordinator took an answer for proof, waited 2 s for one, or died meanwhile | A write that asked for over two proposals releases them as soon as it is saved. The watch on stores is gone |
| A request for a proposal comes after the write's store or release, or a peer's list brings one | A write has one version. A shard remembers those of recent stores, even declined ones, and keeps nothing above them (`ChosenVersions`) |
| A write that nobody had answered [took a new writer](cloned-clients-share-ids.md) when any link came up. That was new in this release, and showed in [another case](closed-client-holds-conditional-writes.md) | It releases the former writer, once a reply on an older link shows that the process is no clone |
| The coordinator and P both run 0.5.0 | Until the upgrade is finished, a node keeps the last seconds' stores. When a member goes away, it releases those that both of the pair hold. One that stops waits for that (`ReleasesAtASeal`) |

We then gave this build 0.5.0's coordinator, and switched the nodes' new rules off one by one.

| Nodes with the new rules | Stops with that refusal, of 500 |
|---|---|
| None | 10 |
| Only the one that stops | 0 |
| Only one that stays | 0 |

## What lost

| Option | Why not |
|---|---|
| Always release at all three | Tried. 21 writes of a new client's deep pipeline failed (`CrowdTest`), and two calls of a quiet crowd near capacity (`StalledNodesTest`). So a replica is spared if it has acknowledged, and its last proposal shows the key below the write's version. Its store then came later, and ended that |
| A stopping node declines stores, so that 0.5.0's clients release | It does nothing for proposals from before the stop, or when the node that stops runs 0.5.0 |
| Excuse such refusals in `RollingUpgradeIT` while all nodes run 0.5.0 | A record has no reason for each failure. And a key that 0.5.0 has left held up also refuses this build's clients, whose requests must count |

**Tests.** `SpareProposalScenariosTest`, `LaterWriteScenariosTest.norOneWhoseCoordinatorEndsJustAfterItsPutIsSaved`, and the breaks `R1 spare`.

**Cost.** Usually one small message for each hedged write, where most sent none. Each proposal and store hashes its key once or twice more, and a shard has a table of 128 KiB. The time was not measured.
Until an upgrade is finished, a shard keeps up to 2 MiB of keys, and a stop can take one more exchange.

## What remains

- The first node to be upgraded stops while all run 0.5.0. `RollingUpgradeIT` has two such stops. The simulated keys collided about 30 times as often as its own do.
- `ChosenVersions` has 8,192 places, so it can forget a store while that write's request still waits. That matters only to a client of 0.5.0.
- Over 16 writes of one key at once are merged, and a release can't end them. `manyRefusedPutsOfOneKeyHoldUpNoConditionalWrite` is expected to fail.
- A write whose coordinator dies in the middle of it is in doubt. If a node goes away before it has lapsed, the key waits for that node, which may hold the value.

# A sifted newcomer brought back deleted keys and failed writes

**Found by** an independent tester (a model) of the core, on real processes, hours after [purging began to go on through moves](../purging-through-faults.md). The third form was found by rereading that change.

## How it showed

| | Faults | Harm |
|---|---|---|
| 1 | A member restarts during a move, so the newcomer is an old copy. It sifts between a purge's `settled` and `forgotten` steps. The members are short of room, and don't wait for it. No disk is lost | 20 of 320 acknowledged deletes were undone |
| 2 | The newcomer copies a failed write from one of a sealed pair, which then loses its disk. It sifts while only one member is good | The failed write undid an acknowledged `SET NX` |
| 3 | A member vouches for its own failed write on one page of the sift, and loses its disk before the last page | The same, in the simulator |

## Cause

A sift ended by calling the copy clean, but had done less than that word promises. For a member this seldom mattered, since it catches up under a fence next, and purges wait for that. Nothing waits for a newcomer.

## The rule

**A copy that is clean in era E holds no version whose tombstone may go in E or earlier, whether or not it has gone yet. Unless it is an old copy, each failed write that it holds is one that the members still hold or wait for.**

Such a tombstone reached every member that takes part before era E − 1 began. So a good copy either shows it, or has purged it and shows a `forgotten` at or above it.

- A sift asks about every entry. It drops one for which a peer shows a later tombstone, whatever its counter. Mere absence still counts only up to the floor (R11).
- A newcomer's sift needs two good disks. If fewer than two members can be asked, it goes on to the swap as it is, and sifts under that fence or on an operator's word.
- A newcomer that is an old copy starts its sift again at each change of fence.

Every writer of `clean` was checked against the rule, by reading:

| Writer | Why it holds |
|---|---|
| `markSifted` | As above. After an accepted loss it may keep more, as before |
| `markCleanWhileBehind` | It has pulled the tombstones of all who take part, each whole and in that era. One that was purged earlier shows as a missed purge |
| `caughtUp` | It has pulled the logs that hold the earlier marks' tombstones, and later marks wait for it. A pair's era can't reach it without the news that it is left out |
| `markClean`, `beginEra` | Only a whole replica calls them, and every mark of that era has waited for it or for its catch-up |
| `markLostKeys`, `markOldCopy` | They only lower it |
| The standing of a copy that is set aside | It shows no items |

## What lost

All were worked through on paper.

| Option | Why not |
|---|---|
| Doubt entries up to the settled floor, not only up to `forgotten` | Each member has its own mark, so one era can settle a second, higher floor after the sift. It would cure the run, but not make the rule true |
| Drop an entry if a peer has any newer version | The peer's value may be unreadable, and then both are gone. A tombstone has no value to lose |
| End the sift clean only in the era before | The copy would count as having missed the purge, and sift for ever |
| Always wait for a newcomer | One that is stuck would fill the members' indexes |
| Let a newcomer drop whatever one good disk lacks | After two losses it may have the last copy of an acknowledged write |

## Tests

`SiftScenariosTest` has each form, and the breaks are in `sim/teeth/sifting.txt`. The first scenario at first failed in only two runs of five: the members' marks had different eras, and the later purge made the newcomer sift again.

That may be why 8,000 seeds had missed it. They delete all the time, so the next purge mends the damage. `SiftFaults` now holds newcomers back until a purge's last step, and compares each clean newcomer's keys with the members' directly.
That is still too weak: with the first cure taken out, 1,000 seeds did not find it, so only the scenarios guard it. The check also raised two false alarms (seeds 72000782 and 74000901), when it took a replaced process's message for its successor's. It now skips a node that has a twin.

The tester's scripts for the first two forms each passed once on real processes: none of 320 deletes and none of 31 conditional writes was undone.

## Cost

A copy that missed a purge also asks about the keys written since. A newcomer that must sift waits while a member is rebuilt, as its swap would have. A member that restarts more often than a sift takes keeps a move from ending.

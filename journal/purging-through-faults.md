# Purging through broken links, starts, rebuilds and moves

Step 3 of the argument left out the sift, through which [keys came back](bugs/sifted-newcomer.md). That page has the rule for being clean.

## The problem

A purge's proof needed two whole peers that it heard itself, one fence for two minutes, and no move. So tombstones filled the index, until new keys were refused:

| While | How it was known |
|---|---|
| One link was broken, or a node restarted every 40 s | [A tester's runs](bugs/half-present-node-stalls-purge.md), and `StalledPurgeScenariosTest` |
| A node was rebuilt | With a slow rebuild, a sound peer kept all its 7,700 tombstones for 331 s, at 100% of its index. Killing the rebuilding node made it purge |
| A node fetched values after a long absence, or a partition moved | Reading `Purge.confirmations`. The scenarios for both then failed |

## Options

Only the last was built. The others were worked through on paper.

| Option | Verdict |
|---|---|
| The pair keeps its seal until the third has copied in bulk | Cures only rebuilds. The copy misses every purge, and each miss means a sift and a new listing of all its keys, so a large partition may never finish. The third's index also fills with the tombstones that it is sent |
| Replicas that are short of room seal the troubled one out | One mechanism for all, but it makes a good disk known bad, and a broken link as dangerous as a dead node |
| Keep the proof's first stages across fences, and let the middle node publish its proof with its cursors | A cursor in mid-listing may have passed a key that was overwritten meanwhile, so "the far end holds what I hold" does not follow from it. Rebuilds and moves would need a third mechanism |
| Numbered rounds of pulls, which any replica opens | Two replicas can open one round with different floors, so each step would cost two rounds. The numbers that a purge raises anyway can name the rounds |
| **One barrier on those numbers, a saved mark, and tombstones first** | Chosen |

## The design

A *level* is a replica's floor, clean era and settled floor. Each standing now shows two more levels:

- **pulled**: it holds all that any member held on reaching this level. It learns that by pulling each member to the head, or a whole peer that says so.
- **stable**: every member has pulled this level. It learns that from each of them, or from any peer that says so.

Every step of `Proof` raises a number and waits until it is stable. That replaced eight stages that went by peers' cursors. A broken link needs nothing more, since both levels pass through the middle node.
What the first step proves is saved, as a `PurgeMark`, and the later steps only raise saved numbers. So a start repeats one wait, and the node that restarts purges too.

A replica that is not whole, and a newcomer, pull the members' tombstones and records ahead of their values (`TombstonePull`). So they stay clean, count in the barrier, and purge their own.
The engine lists tombstones without walking the values.

A change feed can hold purging back in `Proof.mark`, by marking its least cursor in place of the head.

## Why no key returns

A tombstone T goes once its mark's era E is purged, and its floor forgotten.

1. **Every voter holds T before era E − 1 begins.** The mark's floor is new, so a member that pulled it pulled the log with T in it. E is two above the highest era at that moment.
2. **That stays true.** A member that then loses T catches up before it votes. It finds T, or finds that it missed a purge.
3. **A disk that is clean in E holds T, or has purged it.** A whole replica has it by 1 and 2. Any other becomes clean only by pulling the tombstones of members that were in E. A pair's E is two above any era that the third can have reached.
4. **No older value is in flight.** All are in E before the purge, and E refuses what was based on replies from before E − 1.
5. **No failed write lies under the settled floor unseen (C9).** Two whole members pulled every log after all had entered E. That goes by one fence only, since a rolled-back disk may take an old store as it starts.
6. **No sift takes a live key for a deleted one (R11).** A good disk that was still fetching at a purge may lack a key below the floor. It saves `completeUpTo`, and after a loss its word counts only up to there.

`sim/teeth/purging.txt` breaks these clause by clause.

## Wrong guesses

- A replica that is behind seemed to need only the tombstones of keys that it holds. But the old value may be on its way, and the listing has then passed the tombstone.
- The barrier first counted how many members were behind. It need not: one that is behind counts only if both its sources are whole, and none stops being whole within a fence.
- A mark seemed good for a pair as it is. But the third may have died in the mark's era with a failed write that nobody had pulled, and would then never be sifted.
- Nothing seemed to rest on a newcomer. But it may hold such a write of a member that is then left out, so any change of fence now makes it an old copy.
- Six breaks went unnoticed at first. In two, the stalled copy got the tombstone on the same page as the value that it waited for.
- Members that are short of room first did not wait for a newcomer at all. A cluster that grows because it is full would then have had its newcomers sift after every purge. They wait one era.

## Results

On real processes, with 8 partitions and a 16 MiB index:

| Run | Before | After |
|---|---|---|
| A rebuild at 32 KiB/s, with the index full of tombstones | All 7,700 stayed for 331 s, and new keys were refused | All were gone at 240 s, with no partition yet whole |
| A node killed every 40 s, under 35 deletes a second | None was purged, in the tester's runs | All three purged every two minutes. No request failed, and none of 13,577 deleted keys was read again |

Broken links and moves ran only in the simulator. Of 8,000 new seeds, none failed. They purged across a fence in 7,370, during a move in 1,917, with a replica behind in 408, and through a peer in 303.

One scenario had to change. After an upgrade from format 2, eras used to pass while pulls were held up, and now they wait. A conditional write that is waiting for the first settled floor may then be refused as too old.

## What it costs

Each step takes a round or two of routine pulls. For one era after a change of fence, and while room is short, it hurries them. The floor rises by at least one with each purge.

## What is left

- A sift still stops a partition's purging, and starts again if a purge passes it. It moves only keys, and waits in the listings' line, not behind values.
- Purging stops between a move's swap and its promotion, and while two members are behind.
- A node that keeps taking a fence, and dying within a few seconds of it, ends each seal and confirms nothing. That was [cured later](bugs/crash-loop-stops-purging.md).
- No purge is instant: a burst that fills the last fifth of a pair's index still gets new keys refused until it ends. Eras of no length would only turn those refusals into uncertain writes. `aBurstOfDeletesLeavesAPairRoomForNewKeys` is still expected to fail.

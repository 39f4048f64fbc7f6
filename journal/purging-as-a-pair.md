# Purging without the third

The proof no longer goes by cursors: see [purging through faults](purging-through-faults.md). The rest still holds.

## The problem

A tombstone waited for all three members. With one dead and none to replace it, 1,000 short-lived keys a second filled a 32 MiB index with tombstones in six minutes, and every new key was refused
from then on. `status` advised deleting keys, which only makes more. `withANodeDownShortLivedKeysAreNeverRefused` is the same in small: without the cure its 415th key is refused.

## Options

| Option | Verdict |
|---|---|
| Move old tombstones out of memory | A lookup of an absent key would need a filter or the disk, and the disk fills instead |
| Purge by age | Keys come back |
| A sealed pair always purges | Every absence of a few minutes would leave the third known bad: it would vote last, not first, and a second loss meanwhile would need an operator |
| The pair starts a proof when room is short | A proof takes two eras, and the index may fill in them |
| The pair always keeps a ripe proof, and uses it when the index is 90% full | Built first, in 5319881. Eras then ran on through every absence, with a saved state a partition each minute, for nothing |
| The same, but proofs start only when the index is 45% full | A small index grows in steps of a sixteenth, and took two of them between two ticks. A key was refused |
| **The same at 40% and 80%** | Chosen. A load that three nodes can hold takes longer than a proof does to fill the rest |

On real processes, with that index and load, one node killed, and the thresholds at 45% and 90%: none of 660,000 writes in eleven minutes failed, and the survivors held 140,000 to 262,000
tombstones from the fourth minute on. Once the third was back, and another node killed, all 1,000 lasting keys were read, and none of 1,000 that had been deleted meanwhile.

## Why R7 may do with two

R7 asked all three to confirm. Under a seal the third's votes combine with nothing, and it votes again only after R4. So it is enough that it then finds out that it missed a purge, which is R8,
and needs its clean era to be below the purge's. It can enter at most one era past what the pair last showed it under the old fence, and the purge's era is two past.

The first guess was that this already held. It did not: a third that was cut off but running, and then heard one message from the pair, took their era as clean before it noticed that it was out.
The first cure had it notice first, which a review found to be too little. An emptied disk can take its fence from the third and its eras from the pair, and then show the third the purge's era without naming it as out.
No seed in 240,000 had reached that. So an era is now clean only when a whole peer shows it under the replica's own fence.

That history does reproduce. `anEmptiedDiskThatPassesOnThePairsEraDoesNotMakeTheThirdClean` scripts it with real messages only: under the old rule the deleted value is read again in all five seeds,
with no operator involved. Under the new one the third finds that it missed the purge. With the emptied disk that makes two bad ones, so the partition waits for `accept-loss`, and then loses nothing.
The test needs the peer to be whole. No purge scenario needs the two fences to leave out the same member, since a whole peer that names the third as out makes it start over first.

Both of the pair must be sealed, or the third might hold the only other copy of a write when it is declared bad. A pair's proof ends when the third reserves a term.

The partner's cursor is still needed, although both of a sealed pair hold every acknowledged delete. A delete that failed may be on A alone. If A purged it, B would hold the value and be clean in the purge's era.
Let B lose its disk and be rebuilt from A, so that the key reads as absent, and then get its old disk back: nothing would sift it, and the key would return. The seeds miss this, so
`aTombstoneThatOnlyOneOfThePairHoldsWaitsForTheOther` plays it.

Since [sifting](accept-loss.md), the third keeps what is still right, so it fetches no more than after any other absence.

## What it costs

From its return until it is whole, the third is known bad. If one of the pair is lost then, [the other is enough](bugs/death-as-the-third-returns.md), provided that the third had fenced and nobody restarts. Otherwise the partition waits for `accept-loss`.
A quarter of the seeds let pairs purge at once, and there accepting such a loss excuses nothing.

## Conditional writes

C9 settles a floor among "all three". Under a seal that must read "both", and since settling counts as a purge for R8, it must wait for the same shortage. The sift then drops any write in flight
that the third holds below the floor for a key that the pair lacks, which is what settling is for.

# A node that was lost while another caught up stopped the partition

**Found by** the developers (models), in the fault test `relay` and in a review of purging.

**How it showed.** A and B had sealed out C, and C returned. If B died before C had caught up, the keys waited for B. If C's disk was known bad, because it was empty or
[the pair had purged](../purging-as-a-pair.md), losing B's disk needed `accept-loss`, although A held every write. For a rebuild, that window lasted minutes.

**Cause.** C's fence ended the seal, which was the only proof that A alone is enough. So C had to pull from both.

**Fix.** C remembers which peers were whole and sealed against it when it chose its fence: its `Trustees`. While one of them is still that process, whole, and at C's fence, C doesn't wait for a source that is out of reach, and a bad disk there is no second loss.
With both in reach it pulls from both, as before.

## Why it is safe

| What a catch-up is for | Why A is enough |
|---|---|
| Writes that C's earlier lives acknowledged | A was sealed in the highest term that any of the three had reserved, and at most one of those disks was known bad. So no life of C has voted since the seal, and A had pulled B's log after it |
| Writes since the seal | They needed both A and B, since C does not vote before it has caught up |
| Ending B's seal, and voiding old votes (R5) | Unchanged: B has saved the reservation before the fence opens |
| Purges that C missed (R8) | B's proof ended with its seal, and its answer to the reservation showed its eras. C is sifted on A's word, as in a restart through a seal |
| Failed writes (R1) | A and B keep the stranded reservations until they have pulled from all three. An old copy drops what A has not reached |
| A's disk being put back meanwhile | That takes a new process, which is no trustee |

Nothing is saved. If C starts over, or anyone else starts, it needs both peers again.

**Tests.** `TrusteeScenariosTest`, `ifOneOfThePairIsLostAsTheThirdReturnsTheOtherIsEnough`, and three breaks in `sim/teeth/outages.txt`.

**Cost.** None in speed or format.

**What remains.** If B dies before it has answered C's reservation, [the keys wait](outages-with-two-good-nodes.md).

## A silent trustee

**Found by** an independent tester (a model) of the fix above, who paused A for 2.5 s after B's death. The keys waited for B, as before the fix.

**Cause.** A trustee counted only while it was in reach. So C started over, and a new fence has no trustees, since the first one ended the seal.

**Fix.** C keeps its fence while a trustee is only silent (`Reliance`). It starts over once the trustee is removed, or shows that it is none any more.
Meanwhile it reports that it waits for peers, and shows itself as unheard, so that a pair which it can't call seals it out again.

**Why it is safe.** The wait is no different from a slow answer to a pull. What ends a catch-up is unchanged: an answer at C's fence, from the very process that was sealed.
Starting over gained nothing, since no fence can be taken without a member that is neither removed nor sealed out.

**Tests.** `aPauseOfTheOnePeerCostsOnlyItsOwnTime` and the six scenarios after it, and four more breaks in `sim/teeth/outages.txt`.

**Cost.** None in speed or format.

# The simulator misjudged twelve of 16,000 seeds

**Found by** a sweep of 4,000 new seeds in each mode. No node had answered wrongly.

## Eleven waits for an operator

**How it showed.** "Does not converge": a partition waited for `accept-loss`, which the simulated operator gives only if `Mishaps` finds the wait justified. Seeds 1003003486 and 1003003643 are examples.

**Cause.** A member restarted, and was then out of touch with one good peer while a new term was reserved. [Its rule](snapshot-past-a-reserved-term.md) counts every term that such a peer shows in its first word, since the word doesn't say when the term was reserved. `Mishaps` counted only terms that were reserved before the start.

**Fix.** `Mishaps` also counts a term that a good peer shows before the restarted member has answered any of its calls. The lost disk's own reservation still excuses no wait, and no lost write is excused.

**Rejected.** Teaching the replica that a term which it reserved itself, in this process, is no earlier life's. That would spare these waits, but changes the rule that keeps a snapshot out, for under one seed in a thousand.

## One read

**How it showed.** Seed 1004001821, with `--conditional`: a key read as absent after a loss of all three disks was accepted.

**Cause.** An `EXPIRE` with no answer had lengthened the key's life, and a read had seen the new end. Only the old end survived on any disk, so the key was lost, and should have been excused.
But `MixedOrder` let a life of unknown end match every later end. So the old end seemed a right answer, and no excuse was given.

**Fix.** The first operation that sees the end fixes it. That makes the checker stricter everywhere.

**Test.** `MixedOrderTest.aLifeOfUnknownEndKeepsTheEndThatWasFirstSeen`.

## Checked

A reviewer (a model) who wrote none of these changes read them.

- `Mishaps` is as strict about data. It allows a little more than the nodes demand, since it counts a word that is sent and then lost, and one from a node that is no member. With a planted needless wait, the same 16 of 300 seeds failed before and after.
- `MixedOrder` is only stricter. A read that fixes an end is no longer placed without a choice, so no right order is ruled out.
- A later sweep's seed 1011002162, with `--membership`, also waited unjudged. A member had taken a fence that left another out while it could not vote, so its last votes were still with that one. `Mishaps` now also goes by the last fence under which the member was whole, as `VoteHistory` does. The same 16 seeds still fail with the plant.
- In seed 1011006029, with `--membership`, the history demanded the copy of a keeper that had been stopped for `accept-loss`. `Excuses` now does without it at once. By reading, that is right, and a little weaker. `Remains` still demands that copy until it is discarded, but not its deletes or its values with an expiry.

# A conditional write can apply twice across a loss

**Found by** a reviewer (a model) of the guarantees, by reading. They said that a write in flight during `accept-loss` may be applied twice.

**How it shows.** In the simulator, two replicas apply an append, and its answer is lost. A read brings the third the result, but not the receipt. The two then lose their receipts, and the coordinator repeats its request.

| The loss | The repeat |
|---|---|
| `accept-loss`, be it the first or a later one | Ends `UNCERTAIN`, applied once |
| Older copies are adopted by force | The same |
| The same, in a partition that has had a loss before | **Is applied again** |

**Cause.** A confirmed request keeps its era, and a round declines one that is over an era old. A loss makes the eras [leap](../scope-of-a-loss.md#ordering-losses), which is what protects the first two cases.
But the map [does not count a forced adoption](forced-adoption-records-no-loss.md), so after an earlier loss the eras leap no further.
The copies must be taken, put back and started within the request's timeout. That is 1.5 s through the Redis port, so it takes a Java client with a very long one.

**Open.** The design is to make every recorded loss leap: an uncounted one by a step of its own, above the eras that its copies hold. All members must pick the same step, and the steps must stay below the next counted leap.
That changes how eras rank across losses, on which purging rests, and there was no time to test it. It was not tried.

**Test.** `RepeatAcrossLossScenariosTest`, with a break in `sim/teeth/losses.txt`. Its `alsoAfterAnEarlierLoss` is expected to fail.

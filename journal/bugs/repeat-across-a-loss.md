# A conditional write could apply twice across a loss

**Found by** a reviewer (a model) of the guarantees, by reading. They said that a write in flight during `accept-loss` may be applied twice.

**How it showed.** In the simulator, two replicas apply an append, and its answer is lost. A read brings the third the result, but not the receipt. The two then lose their receipts, and the coordinator repeats its request.

| The loss | The repeat |
|---|---|
| `accept-loss`, be it the first or a later one | Ends `UNCERTAIN`, applied once |
| Older copies are adopted by force | The same |
| The same, in a partition that has had a loss before | **Was applied again** |

**Cause.** A confirmed request keeps its era, and a round declines one that is over an era old. A loss makes the eras [leap](../scope-of-a-loss.md#ordering-losses), which is what protects the first two cases.
But the map [does not count a forced adoption](forced-adoption-records-no-loss.md), so after an earlier loss the eras leapt no further.
The copies must be taken, put back and started within the request's timeout. That is 1.5 s through the Redis port, so it takes a Java client with a very long one.

**Fix.** A replica that records such a loss moves 1,024 eras past the highest that it knows. The members need not agree on that era, since each takes on the highest.
A write can apply twice only if some copy has kept its result, and that copy also brings the era of its request.

| Option | Verdict |
|---|---|
| The proposer's question names the last loss, and a coordinator confirms under only one | It changes the clients' protocol, and so leaves those of 0.4.0 exposed. The same copies get one mark if they are put back twice. Not built |
| **A leap of its own** | Built. It needs no cluster version, though a node of 0.4.0 makes no such leap |

**Tests.** `RepeatAcrossLossScenariosTest.alsoAfterAnEarlierLoss` and `orAfterAnEarlierAdoption`, with breaks in `sim/teeth/losses.txt`.

**Cost.** Writes that are in flight across a later forced adoption fail, as they do across any other loss.

# Dozens of failed writes held up every conditional write of a partition (all but cured)

**Found by** an independent tester (a model) of [the fix for failed writes](failed-set-undoes-conditional.md).

**How it showed.** Dozens of writes failed as a node died, and the other two then restarted together. The partition refused conditional writes of every key not written since, until that node was back.

**Cause.** A partition's saved state has 2 KiB for stranded reservations. One version stood for those that did not fit, and applied to every key.

**Fix.** That version now applies only to the keys in a Bloom filter of 2 KiB (`KeyFilter`). A filter never misses a key, so it can still only refuse too much.

**Tests.** `norThroughARestartOfBothAtOnce`, and two breaks in `sim/teeth/outages.txt`.

**Cost.** The state and a listing's last page have one more field, of four bytes unless the filter is in use.

## Still open

After such a restart the filter also holds up some other keys, until the node is back or the key is written. By the usual formula:

| Failed writes in one partition | Other keys held up |
|---|---|
| 200 | 1 in 200,000 |
| 1,000 | 1 in 450 |
| 5,000 | 1 in 4 |

`notEvenAKeyThatTheirSavedFilterMistakesForOne` is expected to fail. An exact list would have to go in the room that a full disk keeps for states, and has no bound. That was not built.

# The simulator misjudged a lost transaction, and two waits for an operator

**Found by** sweeps of new seeds. In each case the nodes did what the guarantees say.

## A transaction after an accepted loss

**How it showed.** "Not serializable", in seeds 9301988 and 9401565 with `--conditional`, and 9400943 with both flags. The keys' disks were lost, and the loss was accepted.

**Cause.** `Excuses` judged each key alone. In 9401565 a put of one key was acknowledged. An uncertain transaction then deleted that key and wrote two others. All three disks were wiped.
The delete explained the first key's absence, and a transaction that never ran explained the others', so none was excused. The last check reads them together.

**Fix.** Keys of one slot that transactions name must also fit one read of them all. A key is excused only if no combination of what the disks hold fits. The history is checked before this, so an earlier wrong answer can't earn an excuse. The three seeds pass, with two or three keys excused in all.

**Test.** `MixedOrderTest.anUncertainTransactionExplainsKeysThatAreReadTogetherOnlyAsAWhole`.

## A removal that needs `--force`

**How it showed.** "An operator's command never works", in seed 9301032 with `--membership`.

**Cause.** Old control folders had forgotten the removal of a destroyed node. `node remove` of a second, which was only cut off, said to start the first, or to switch the second off and add `--force`. The simulated operator did neither.

**Fix.** If every other silent node is destroyed, it takes the second advice. No check has changed.

## A restart beside a copy that missed a purge

**How it showed.** A switch never ended, in seeds 1 and 9400112 of `StandbySeedsTest`'s moves. No rule of the [cures of lost entries](../chain-lost-entries.md) has a part in the first one's wait.

**Cause.** C was down while A and B purged. B lost power twice, the second time just as C reserved its term. B then had no proof, beside a disk that counts as lost. [That waits for `accept-loss`](../../docs/reference/availability.md), and these runs had no operator.

**Fix.** `MissedPurges` follows the runbook: `accept-loss`, a discard of what is set aside, `standby open` and `standby resync`. It acts only for a copy that missed a purge and was not wiped. No key is excused, and the run goes on to its last checks.

**Rejected.** Holding back restarts beside such a copy would have made the runs milder. Ending the outage itself would change the rule that keeps a snapshot out.

**What is left.** A run may still fail if that outage begins in the middle of a promotion.

## Checked

A reviewer (a model) who wrote none of these changes read them, and found two things that they give up.

- After an accepted loss, half a transaction that was already on the disks is now excused too. That promise rests on `HalfTransactionScenariosTest` there.
- A resync copies every key again, so a seed that needs one can't show an earlier gap of the mirror. One of the suite's 18 does.

# Plain writes with an expiry starved conditional writes of their key

**Found by** an independent tester (a model) of conditional writes.

**How it showed.** Beside six clients that repeated `SET k 1 EX 600`, an `INCR k` took up to 1.5 s, and one in twenty ended `UNCERTAIN`.

**Cause.** A replica whose item has passed a round's base may pin it only if it never held the base's expiry tombstone. It could not tell that if any write was on its
way to the disk when it promised, or if any key of the partition had expired since. On a busy key that was nearly always so. And one replica's refusal ended the step
after 5 ms, before the other two had synced.

**Fix.** A promise notes its own key's expiry tombstones, and only the base's stops the pin. If a write is on its way, the promise binds at once, but shows the item only
once that write is durable. After one refusal, the other votes get twice the time that a step has lately taken.

**Tests.** `PinScenariosTest.plainWritesThatAreOnTheirWayToTheDiskDoNotFailThePin` and `theExpiryOfAnotherKeyDoesNotFailThePin`.
`aTombstoneThatWasOnItsWayToTheDiskAtThePromiseStopsThePin` guards the rule's safety.

**Cost.** One more sync in a round whose key has an expiry and is being written.

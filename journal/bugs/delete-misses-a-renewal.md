# A delete answered 0 for a key that had just been renewed

**Found by** an independent tester (a model) of the core, with no fault and right clocks.

**How it showed.** At a key's expiry, `PERSIST` answered 1, and a racing `DEL` answered 0 and deleted the key: 171 of 1,063 tries. No order explains both answers.

**Cause.** `Basis` called a value absent once the later of two clocks had passed its time, or once one replica had expired it. A round may still renew it then. A read in that state asks again.

**Fix.** So does a delete, until both replicas show the same. It has sent nothing by then.

**Tests.** `PinScenariosTest.aDeleteCountsAKeyThatIsRenewedAsTheFasterClockPassesItsTime` and the one after it. The breaks are in `sim/teeth/deletes.txt`.

**Cost.** A delete at the moment of its key's expiry waits as a read does: about a millisecond, or as long as two clocks differ while the third node is away.

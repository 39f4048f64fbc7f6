# A failed conditional write was applied after later writes

**Found by** reading the design, and shown on real processes by an independent tester (a model) of the core. The last two faults below came from reading the code.

**How it showed.** An `APPEND` ended `UNCERTAIN` while the network held its request. A `DEL` was acknowledged. The request then arrived, and the key came back.

**Cause.** A proposer applied whatever request reached it, on the newest value. The request's time budget counted from its arrival.

**Fix.** Once a round has its two promises, the proposer asks each request's coordinator whether its callers still wait, and proposes only those that are
confirmed. A confirmation counts for that round alone. A plain write that begins after the error then outranks the round's base, and a conditional one its ballot.
A caller who leaves a shared request voids it, and the others make a new one if it was never confirmed.

A request that was never confirmed can't be applied, so it now ends as a refusal. That also mends two other faults:

- A plain write of over 1 MiB between the read and the round made the whole batch uncertain. So did a full index.
- `GETDEL` could be applied and end uncertain, with the value gone, if its answer was lost and others then took 256 KiB from the key. The value now goes to
  the coordinator with the question, and receipts keep only its digest. A request that would find another value than it was shown waits for the next round.

A plain decline could not have done this, since a link may repeat the request after it.

**What remains.** A command that changes nothing is a read, so a confirmed round may still commit after it. If a caller leaves a shared request that was
confirmed once, and that round fails, the other callers end uncertain.

**Tests.** `ConfirmationScenariosTest`, the breaks in `sim/teeth/rounds.txt`, and `ChangeTest.aCallerWhoLeavesBeforeTheConfirmationIsLeftOutAndTheOthersGoOn`.
The simulator's check of mixed histories no longer excuses failed conditional writes.

**Cost.** One more round trip between coordinator and proposer in each round, and two new messages. A silent coordinator delays its key's other callers by
up to 315 ms in all, over six rounds.

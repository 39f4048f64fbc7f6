# A new mirror waits behind a dead mirror's write (open)

**Found by** an independent tester (a model) of the standby, on real processes.

**How it showed.** The mirror and one of the standby's nodes died together, with deletes in flight. Those keys then became hashes at the source. The next mirror repeated "an earlier write of the key may yet take effect" until the node was back, and soon copied nothing.

**Cause.** A collection is copied by a conditional write, which must wait for a failed plain one.

**Fixed in part.** [Other keys are now copied](one-partition-stops-the-mirror.md). Those keys and the checkpoint still wait until the node is back or replaced.

**An attempt that failed.** The mirror wrote collections plainly, which outranks the failed write (R1). But `Request.Write` admits only strings, in 0.4.0 too. That cure needs a cluster version, and a rule that keeps such stores to a mirror.

**Dropped,** on paper: a plain delete before the conditional write. A reservation can outlive a write that succeeded, and the key would then be absent in a way that it never was at the source.

**Test.** `StandbyScenariosTest.aHashIsCopiedThoughADeadMirrorsWriteOfItWaitsForADeadNode`, which is expected to fail.

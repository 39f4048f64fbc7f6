# A new mirror waited behind a dead mirror's write

**Found by** an independent tester (a model) of the standby, on real processes.

**How it showed.** The mirror and one of the standby's nodes died together, with deletes in flight. Those keys then became hashes at the source. The next mirror repeated "an earlier write of the key may yet take effect" until the node was back, and soon copied nothing.

**Cause.** A collection was copied by a conditional write, which must wait for a failed plain one.

**Fix.** From cluster version 4 on the standby, the mirror writes a collection plainly, which outranks the failed write (R1). A replica takes such a store only from a mirror, and checks its layout and size.
On an older standby, those keys and the checkpoint still wait for the node, while [other keys are copied](one-partition-stops-the-mirror.md).

**An attempt that failed.** The same without a cluster version: 0.4.0 admits only strings in a plain write.

**Dropped,** on paper: a plain delete before the conditional write. A reservation can outlive a write that succeeded, and the key would then be absent in a way that it never was at the source.

**Tests.** `StandbyScenariosTest.aHashIsCopiedThoughADeadMirrorsWriteOfItWaitsForADeadNode` and `anApplicationCannotStoreACollectionPlainly`, with breaks in `sim/teeth/standby.txt`.
Two scenarios that need a conditional copy now have a standby at version 3. Three that told a hash's copy from a checkpoint by the kind of message now go by the key.

**Cost.** None. A collection takes a plain write instead of a round, and leaves no record.

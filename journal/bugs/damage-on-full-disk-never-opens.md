# A damaged run on a full disk kept the node from starting

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**How it showed.** With one sector of a run garbled on a full disk, the node stayed at "is opening its stores", and logged "No space left on device" for ever. Nothing was lost.

**Cause.** After damage, an opening writes an image of every entry. The blank files that were kept for such an image were taken back only after it.

**Fix.** On a nearly full disk they are taken back first. No segment is listed until the store has started, since that would save a manifest whose checkpoint is ahead of its runs.

**Test.** `EmptyingTest.aDamagedRunOnAFullDiskStillOpensWithAllThatIsIntact`, with failed writes and power cuts during the opening.

**Cost.** Such an opening first writes the blank files out again.

**What is left.** A damaged disk with no reserve, as 0.2.0 may have left it, still waits for free space.

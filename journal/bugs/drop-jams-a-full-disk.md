# Dropping a partition jammed a full disk for good

**Found by** a developer (a model), in one simulated run: a node with no free byte restarted while it was left out, and never handed its partitions over.
That run was not kept, and could not be repeated. A search in the engine's rig then jammed 44 of 391 full stores, each after a restart and a drop. So this is the likely cause.

**Cause.** A drop left memory at once, so a run that was being written lacked those keys, and had to wait until the drop was in the log. The drop waited behind a backlog for a file.
The only files that could be freed waited for the run. [Purges](full-disk-jams-again.md) avoid that by asking for room first, but a drop can't be refused.

**Fix.** A drop reaches the index once it is durable, like a put. Until then the partition is only veiled: readers find nothing, while runs and the log still see it whole. So no run waits for a drop.

Giving up the run was rejected: the log would take its file, and leave none for the next. One more file in reserve would cover only a short backlog.

**Test.** `DroppingTest.dropsBehindABacklogDoNotJamADiskWithNoFreeByte`. The search now jams none of 366.

**Cost.** A dropped partition's memory is freed one commit later.

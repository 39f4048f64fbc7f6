# A full node had no room for a flood on every loop (narrowed)

**Found by** a developer (a model), by adding up the limits. No node was seen to be killed for it.

**Cause.** A loop may buffer 256 MiB, and a node kept only a sixteenth of its memory free. With 16 shards in 16 GiB, that is 1 GiB for 4.

**Fix.** The cache also gives way for 256 MiB a shard, down to an eighth of the room. The index keeps its size, since a smaller one would refuse keys that the node used to take.

**Test.** `MemoryPlanTest.theCacheLeavesRoomForAFloodOnEveryLoopAndTheIndexKeepsItsSize`.

**Cost.** A node whose settings nearly fill its memory has up to 256 MiB a shard less cache.

**What is left.** Where the index takes most of the room and is also full, a flood may still not fit. The limits on buffers can't shrink with the container, since one legal command takes 32 MiB and one pipeline 64.
`MemoryPlanTest.aSmallContainerWithAFullIndexHasRoomForAFlood` is expected to fail. The resident memory of the early runs in [controls.md](../controls.md) was not traced.

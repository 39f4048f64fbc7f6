# A node that died just after each start stopped purging

**Found by** a developer (a model), as a gap in [purging through faults](../purging-through-faults.md).

**Cause.** Each start took a fence, which ended the other two's seal, and the node died before it had confirmed a tombstone. A pair needs two new eras within one seal, which take 12 s when room is short.

**Fix.** A replica saves how many processes have fenced since it last caught up. After three, it waits 15 s before it ends the seal of two peers that are whole and well, and short of room.

At first it waited whatever their room. An independent tester (a model) killed one of them in that time, and 106 of 128 partitions then waited for it, with nothing to purge.

| Option | Why not |
|---|---|
| Carry the pair's eras over to its next seal | The third may have become clean in them, and would then not be sifted |
| Eras of no length | Ordinary writes would be refused as too old, and a faster loop leaves no time to seal at all |

**Test.** `CrashLoopScenariosTest` and `CrashLoopWithRoomScenariosTest`, with breaks in `sim/teeth/purging.txt`.

**Cost.** Two more fields, which 0.4.0 passes over. After three starts that did not catch up, a partition whose index is nearly full has two copies for 15 s longer. If one of those dies in that time, its keys wait for it.

# A fence that nobody heard of hid that a disk was an old copy

**Found by** a developer (a model), by reading, and then shown in simulation.

**How it showed.** A node holds the only copy of a failed write. It restarts, and dies just as it has fenced. It is rebuilt on an empty disk, and a conditional write of that key is acknowledged. The first disk returns, and the failed write replaces the later one.

**Cause.** A disk is [an old copy](old-copy-revives-lapsed-write.md) if its peers have counted more of its node's fences than it has. Both disks had counted one more than the peers knew, so the counts were equal.

**Fix.** The count names the process that took the last fence, and a peer keeps the first name that it hears. An equal count under another name marks the disk too.

**What lost.** Counting two for a known-bad disk's fence. The disk that returns may have been known bad as well.

**Test.** `LapsedWriteScenariosTest.norOneThatHadTakenAFenceOfWhichNobodyHeard`, with a break in `sim/teeth/reservations.txt`.

**Cost.** Eight more bytes for each holder in a partition's state and messages.

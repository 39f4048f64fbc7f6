# A newcomer that thawed outbid its successor (open)

**Found by** a sweep: membership seed 26405750 at 0c796d40 did not converge. No answer was wrong, and one good disk kept every write.

**How it showed.** Node F froze just after it had joined, before it held any partition, and an empty node took its name and address. That one became a voter. When the first thawed, the two ended each other in turn,
and the successor came back with its disk counted as lost. Another member then died for good, so the partition waited for `accept-loss`.

**Cause.** A process takes a higher bid for a successor's only from its own first fence on (`OwnIncarnation`). The frozen one had never fenced, so it outbid the other as a successor would.
Peers [turn such a process away](bug-cut-off-restart-ends-successor.md) only while another answers at the node's address, and the seed had been dropping the successor's pongs for a second.
A fence that the successor's disk never saw then makes that disk an old copy. `status` had been healthy before the thaw, and rightly so.

**It can lose a write,** since it costs a disk that nobody lost. In a scripted history, a write is on the successor and one other member. The successor crashes, and the other is put back to a snapshot of its volume,
which [goes unnoticed](bug-old-copy-unnoticed.md). After the thaw the successor drops the write, and reads give the older value. Without the thaw the write survives.
It also survives if the other disk is wiped instead, though the partition may then wait for `accept-loss`. None of this was tried on real processes.

**No fix was tried.** The replicas can't tell a process that has never fenced from a new one. The two need an order from elsewhere.

**Tests.** Three scenarios in `ThawedNewcomerScenariosTest` are expected to fail.

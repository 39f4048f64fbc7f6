# A newcomer that thawed outbid its successor

Superseded in part: [disk numbers](../disk-numbers.md) now order a node's processes, and no clock does.

**Found by** a sweep: membership seed 26405750 at 0c796d40 did not converge. No answer was wrong, and one good disk kept every write.

**How it showed.** Node F froze just after it had joined, before it held any partition, and an empty node took its name and address. That one became a voter. When the first thawed, the two ended each other in turn,
and the successor came back with its disk counted as lost. Another member then died for good, so the partition waited for `accept-loss`.

**Cause.** A process took a higher bid for a successor's only from its own first fence on (`OwnIncarnation`). The frozen one had never fenced, so it outbid the other as a successor would.
Peers [turn such a process away](cut-off-restart-ends-successor.md) only while another answers at the node's address, and the seed had been dropping the successor's pongs for a second.
A fence that the successor's disk never saw then makes that disk an old copy. `status` had been healthy before the thaw, and rightly so.

**It could lose a write,** since it cost a disk that nobody lost. In a scripted history, a write is on the successor and one other member. The successor crashes, and the other is put back to a snapshot of its volume,
which [goes unnoticed](old-copy-unnoticed.md). After the thaw the successor drops the write, and reads give the older value. Without the thaw the write survives.
It also survives if the other disk is wiped instead, though the partition may then wait for `accept-loss`. The loss was not tried on real processes.

**Fix.** A bid's number starts from the time at which its process started. A process that has yet to fence now ends if a peer shows it a higher bid whose number lies between its own start and the present.
That only ends a process, as a crash may at any time, so a wrong clock weakens no rule of fencing.

| Option | Verdict |
|---|---|
| Yield to every bid above the process's own start | Not built. After one start with a clock that was a year ahead, no empty disk could take that name for a year |
| Yield after a noticed pause | Not built. It misses a process that was cut off, and one whose monotonic clock did not count the pause |
| Order the two by their admission to the map | Not built. It needs no clock, but changes the protocol, and restarts must not wait for Raft |

**Tests.** `ThawedNewcomerScenariosTest`, where three scenarios show the bug without the fix, and `sim/teeth/successors.txt`. The seed passes too.

**Cost.** None in speed, format or messages. A process on an empty or old disk can take its predecessor for a successor, if its clock passes the time of that one's start before a peer has shown it the bid.
That needs one of the two clocks to be wrong. It ends with status 1, and its next start succeeds. An independent tester (a model) confirmed the fix and that cost on real processes, and found another:
a paused successor that has not fenced now yields to an old machine that starts after it (4 runs of 4, against none before), as one that has fenced always did. It has cast no vote by then, so the fix was kept.

**What remains.** While the successor is silent, the old process still wins in these cases, with the same results.

- A clock hides the order: the successor's start seems to come before the old process's, or in its future. A machine whose clock stood still while it was suspended is such a case.
  `aWriteSurvivesThoughTheThawedClockIsBehind` is expected to fail.
- An earlier start with a clock far ahead has left all the node's bids in the future.
- It does start later, since it is restarted, or froze before it had opened its stores.

# A lost datagram left a reservation behind

**Found by** a reviewer (a model) of [loosened tests](../loosened-tests.md), in the simulator. It was not shown on real processes.

**How it showed.** A hedged put was saved, and its value to the third replica was lost on a link that stayed up. Another node then died, and the key's conditional writes were refused for as long as it was away.

**Cause.** [The cure for such reservations](release-after-a-seal.md) took the reply to any later call as proof that a message had arrived. That holds on a stream, but small messages go in datagrams, which are lost singly. A release could be lost in the same way.

**Fix.** Only a store's own reply shows that it arrived. After 2 s without one, the coordinator releases the write. A release has no reply, so it goes in no datagram (`Message.needsStream`).

**Tests.** `LaterWriteScenariosTest.norDoesOneWhoseValueIsOverwrittenBeforeItComes`, with a break in `sim/teeth/later-writes.txt`, and `ShardLinkTest.aMessageWhoseLossNobodyWouldNoticeGoesInNoDatagram`.

**Cost.** A timer for each write that asked for a third proposal. Releases of a client without a stream of its own now go by the trunk, which costs a node more than a datagram. That was not measured.

**What remains.** A release is still lost if its connection breaks before it arrives, and a later datagram is answered meanwhile. A replica does not pass a release on, so the coordinator must reach both of a sealed pair:
`norOneWhoseReleaseReachesOnlyTheReplicaThatReservedIt` is expected to fail. Each cure needs a new message.

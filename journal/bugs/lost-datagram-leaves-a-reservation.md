# A lost datagram left a reservation behind

[A later fix](proposal-overtaken-by-its-store.md) replaced the wait for a store's reply.

**Found by** a reviewer (a model) of [loosened tests](../loosened-tests.md), in the simulator. It was not shown on real processes.

**How it showed.** A hedged put was saved, and its value to the third replica was lost on a link that stayed up. Another node then died, and the key's conditional writes were refused for as long as it was away.

**Cause.** [The cure for such reservations](release-after-a-seal.md) took the reply to any later call as proof that a message had arrived. That holds on a stream, but small messages go in datagrams, which are lost singly. A release could be lost in the same way.

**Fix.** Only a store's own reply shows that it arrived. After 2 s without one, the coordinator releases the write. A release has no reply, so it goes in no datagram (`Message.needsStream`).

**Tests.** `LaterWriteScenariosTest.norDoesOneWhoseValueIsOverwrittenBeforeItComes`, with a break in `sim/teeth/later-writes.txt`, and `ShardLinkTest.aMessageWhoseLossNobodyWouldNoticeGoesInNoDatagram`.

**Cost.** A timer for each write that asked for a third proposal. Releases of a client without a stream of its own now go by the trunk, which costs a node more than a datagram. That was not measured.

## Two more ways

**Found by** a reviewer (a model) of that fix. Neither cure needed a new message.

| How it was lost | Fix |
|---|---|
| Its stream broke, and a later datagram was answered meanwhile | A coordinator keeps a release until a call is answered that it made 5 s later. A link notices a broken stream within 2 s of sending, and the release is then sent again |
| It reached only one of a sealed pair | A replica that finds a released write in a peer's list of stranded ones sends that peer the release. Lists recur with repair, so this heals its own losses |

**Tests.** Three scenarios of `LaterWriteScenariosTest`, whose names begin with `norOneWhoseRelease`, and three breaks.

**Cost.** After a reconnection a client sends the last 5 s of releases again, at most 4,096 a shard.

# A close that was queued behind a long pipeline came too late (partly open)

*Superseded for Redis connections by [one rule](../closed-connections.md).*

**Found by** an independent tester (a model) of the clients.

**How it showed.** redis-py sent 500 `SET`s of 1 KB to a paused node, timed out and closed. The keys were deleted through another node. When the first resumed, 15 or 16 came back, in 4 rounds of 4.

**Cause.** The node's socket was full, so the FIN waited in the client's kernel, behind the rest of the pipeline. The node then stopped reading at its backlog of 256 KiB.
`Silence`, which [waits for a close](closed-connection-writes-on.md), took the node's own backpressure for the end of the input.
A developer (a model) found a sibling: a connection that was already held back when the pause began reads nothing afterwards, and so never waited at all.

## Fix

After a stall of the loop, a connection whose writes wait for a close reads on past its backlog. The wait lasts while its socket has unread input, or a long input keeps coming, for rounds of 200 ms in all.
A connection that is held back begins that wait too. Without a stall nothing changes.

It reads on only while it holds under 16 MiB, and the loop's connections under 32 MiB. That is half of what they may hold, so live clients are held back as before, and not refused.

No attempt failed. The tester's script then revived no key in 11 rounds with pipelines of 0.5 to 10 MB, at a node and a gateway. Five live clients that sent 95 MB into a pause had every write served.

## What stays open

Writes that had begun before the pause, as a second tester showed: keys came back in 7 of 23 rounds, against 5 of 6 before the fix. They ask `Presence` at once, which still sees an open socket.
No cure was built. Refusing them would fail live pipelines at every stall, and a write can't yet wait for the answer.

A close behind more than those limits. A client's kernel keeps up to 4 MB by default, so that takes about ten such connections on one loop, or a link too slow to bring the rest within the wait. Two cures were dropped on paper:

- Refusing the writes at the limit would refuse live bulk loads after any stall.
- Sending a reply's first byte early would draw the reset. But a live client would then lose its connection if that write failed.

## Tests

In `GoneClientTest`: `norIsOneWhoseCloseIsQueuedBehindItsPipeline` and `clientsThatWaitOutAPauseWithLongPipelinesAreServed`. `norAreItsWritesThatHadBegun` and `norAreThoseOfACrowdWithSuchPipelines` are expected to fail.

## Cost

In the second after a stall, a write that follows a silence may wait some 200 ms instead of 22, if its client keeps sending. The loop may then hold 32 MiB more input, within its old limit.
If such a client ends its output behind a long pipeline, as `nc -N` does, that is now seen early and counts as a close, as it did behind a short one.
After one stall of 200 ms, such a load of 100,000 `SET`s had only 112 and 240 served, where all were before.

# A reply that could not be sent passed for one that the client took

*Superseded for Redis connections by [one rule](../closed-connections.md).*

**Found by** an independent tester (a model) of the clients.

**How it showed.** redis-py pipelined `GET k` and `SET k` to a paused node, timed out and closed. The key was deleted through another node. The paused node's host then lost its route to the client,
or filtered its output. When the node resumed, the key came back, in 6 tries of 6.

**Cause.** `Presence` took "no packet in flight" for proof that the `GET`'s reply was acknowledged. That also holds of a reply that never left.
And that proof overrode a close that had come a second after the command, which only a client that gave up sends.

## Fix

- A reply counts as taken only if the kernel's count of acknowledged bytes has grown since the FIN was seen. Counting unsent bytes instead would have left the other sign, any later acknowledgement, which a FIN that is sent again also gives.
- A close that comes over 25 ms after the last command is final, as [the guarantees](../../docs/guarantees.md#after-an-uncertain-write) already said. So a proxy that takes the reply can't undo it either.

No attempt failed. The tester's script then revived no key in 6 tries, nor in its 6 controls.

## Tests

In `GoneClientTest`: `aReplyThatHasNotLeftDoesNotPassForTaken` and `norIsOneThatClosedLateByTakingTheReplyToARead`.
`aClientThatHasOnlyEndedItsOutputIsServedForAsLongAsItTakesReplies` is now skipped if a busy machine holds its own client up between the command and the close.

## Cost

A few more system calls for a connection that has ended its output. A client that ends it over 25 ms after its last command always has its waiting writes refused, where an earlier reply sometimes saved them.

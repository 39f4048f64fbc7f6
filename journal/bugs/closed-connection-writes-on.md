# A closed connection's writes started long after the close (open behind a proxy, and while the close is lost)

*Superseded for Redis connections by [one rule](../closed-connections.md).*

**Found by** independent testers (models) of the core and of the Redis clients, in [an earlier fix](abandoned-write.md). The last row was found by a developer (a model).

| How it showed | Cause |
|---|---|
| A client sent an `MSET` of 40,000 keys and closed. Keys that were deleted 0.4 s later came back. So did those of `SET`s that waited behind other commands | A close right behind a command is trusted for 200 ms, as a half-close. Each key's operation began those anew |
| redis-py timed out in a network cut and closed. The key was deleted, and came back when the cut ended, in 130 of 140 tries | Linux sends the command again alone, and the close only once that is acknowledged, which our kernel delayed by 40 ms. A close that did come with it passed for a half-close |
| A client on Python's asyncio timed out under TLS 1.3 and closed, in a cut or a pause. 10 of 10 deleted keys came back | It sends `close_notify`, and no FIN until that is answered. Only a FIN counted |

## Fix

**The 200 ms count from the close,** and only if the client was known to be open in the 200 ms before it. That alone would cut short a half-closed client's long command, so `WriteHold` tests the client:
it holds writes back until some bytes of a reply are acknowledged, or draw a reset. If no reply is ready it sends the first byte of the next, where that is known.

**A write that follows 150 ms of silence waits for a close** (`Silence`), as does a connection's first. A lost segment is not sent again any sooner. The server acknowledges at once (`TCP_QUICKACK`),
and waits 1.5 times the least round trip and 2 ms. If any segment came meanwhile it does so again, for at most 10 rounds or 200 ms.

**`close_notify` is a close,** unless it comes at once on a connection that has just been answered.

On real processes, the tester's case then revived 0 of 36 keys, and the TLS case 0 of 100.

## Attempts that failed

- Testing only a close that was read with its command cured the second row for large values alone.
- Counting bytes between rounds missed a FIN that came out of order, ahead of a pipeline's later segments. It showed only on a link of 20 ms.
- A reply that the server's kernel sent again, and TLS 1.2's answer to `close_notify`, both passed for signs that the client had just been open.

## Dropped on paper

- TCP's urgent byte would test any client without touching the stream. But some firewalls put it into the stream, and a proxy acknowledges it without passing it on.
- Sending the first byte of every reply early would be exact. But no byte begins both a success and an error, so every refusal would cost an ordinary client its connection.
- Testing after a late close as well would serve more half-closed clients. But a proxy acknowledges for a client that has gone, so writes that are now refused would start.

**TLS pipelines.** An independent tester (a model) of that fix revived 63 of 90 keys with asyncio's pipelines. The server's own reply to a command ahead of the write passed for proof that the client had just been open.
Under TLS that is now judged as the input arrives, and a close within a second of input that may be old is final. So a TLS client that ends its output after a silence has its writes refused.

## What stays open

**ioredis's `disconnect()`.** It ends its output, and keeps the socket for 2 s. If a cut ends within those, the server gets a command and a FIN together, and its reply is acknowledged, just as from `nc -N` after a silence (30 of 30).
With `disconnectTimeout: 0`, no key came back. `norIsOneWhoseClientEndedItsOutputWhenItGaveUp` is expected to fail.

**A close that is still lost or late when the wait ends.** The server then knows just what it knows of a client that waits. That happens if the cut returns or heals one way only, or if the link is much slower than at its best.
It also happens if the close lies behind more than the rounds bring: on a link of 20 ms that they crowded, pipelines of 200 KB and more had writes come back, and once so did a small one beside them. Without those, none did.

**A proxy.** Behind a TCP relay, a closed client's long `MSET` ran on in 7 of 8 rounds. The relay passes a close and a half-close on as the same FIN, and its own kernel acknowledges the reply.
The client's reset stops at the relay. So the server gets the same packets in both cases, and to stop this write it would have to refuse every half-closed client. A proxy also takes the acknowledgement that would draw a close out of a cut.

## Tests

In `GoneClientTest`: `aLongCommandGoesNoFurtherOnceItsClientHasClosed` and those after it. `norIsOneWhoseCloseWaitsForThat` loses real packets. `PresenceTest` has the TLS cases.
`norIsOneWhoseCloseIsStillLost` and `norIsOneWhoseClientHasClosedBehindAProxy` are expected to fail.

## Cost

A write that follows a silence takes longer. The median of a lone `SET` went from 4.6 to 7.8 ms on loopback, and from 27 to 61 ms on a link of 20 ms, on a busy machine.
If the client goes on sending, the wait can reach 22 ms on a local network. Later writes of a busy connection cost nothing more, nor do reads unless they are behind such a write.

The writes of a client that ends its output may wait once for an acknowledgement, some 40 ms. If a write fails after its first byte has gone ahead, the reply is left unfinished and the connection closes.
`SET NX`, `GETSET` and the like are refused if they arrive with the close after 200 ms of silence, unless a reply is due before their own. A client that closes without reading loses every write but its first (50 of 50 on real nodes), where 0.2.0 applied them all.
Starting them all on trust would not be safe. Such a client may at once write the second key on a new connection, and the old write could then undo that. The reset that the first reply draws tells the server so in time.

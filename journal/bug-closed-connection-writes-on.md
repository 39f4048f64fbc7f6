# A closed connection's writes started long after the close (open after a cut)

**Found by** independent testers (models) of the core and of the Redis clients, in [an earlier fix](bug-abandoned-write.md).

| How it showed | Cause |
|---|---|
| A client sent an `MSET` of 40,000 keys and closed. Keys that were deleted 0.4 s later came back. So did those of `SET`s that waited behind other commands | A close right behind a command is trusted for 200 ms, as a half-close. Each key's operation began those anew |
| redis-py timed out in a network cut and closed. The key was deleted, and came back when the cut ended | The client's kernel sent the command and the close again together, which passed for a half-close |

## Fix

The 200 ms count from the close. That alone would cut short a half-closed client's long command, so `HalfClose` tests the client: it holds writes back until some bytes of a reply are acknowledged, or draw a reset.
If no reply is ready it sends the first byte of the next, which is known for plain writes. It tests after 50 ms, or at once if the client was not known to be open in the 200 ms before the close arrived.

## Dropped on paper

- TCP's urgent byte would test any client without touching the stream. But some firewalls put it into the stream, and a proxy acknowledges it without passing it on.
- Testing after a late close as well would serve more half-closed clients. But a proxy acknowledges for a client that has gone, so writes that are now refused would start.

## What can't be cured

If the close arrives after the write has started, even by a moment, the server knew no more than it does of a client that waits.

An independent tester (a model) of this fix showed that this is the usual case after a cut: 130 of 140 small values came back. Linux sends the command again alone, and the close only once that is acknowledged,
up to 40 ms later. So the fix cures the first row above, and the second only for larger values. What is left to try is to acknowledge at once after a silence, and hold the write for a round trip.
The same tester saw 4 of 10 writes go on whose close came within 0.05 ms, since they had begun before it was reported. `norIsOneWhoseCloseWaitsForThat` is expected to fail.

Behind a TCP relay, the same tester's long `MSET` ran on after its client had closed, in 7 of 8 rounds. The relay passes the close on as a half-close and acknowledges replies, exactly as a client that still reads would.

## Tests

In `GoneClientTest`: `aLongCommandGoesNoFurtherOnceItsClientHasClosed` and the four after it, and `soIsOneWhoseOnlyCommandTakesLong`.

## Cost

Only to clients that end their output. Their writes may wait once for an acknowledgement, some 40 ms. If a write fails after its first byte has gone ahead, the reply is left unfinished and the connection closes.
A conditional write that arrives with the close after 200 ms of silence is refused, unless a reply is due before its own.

# A client that only ended its output had its writes refused (open for `SET NX` and the like)

*Superseded for Redis connections by [one rule](../closed-connections.md).*

**Found by** independent testers (models) of the Redis clients. Release 0.2.0 served these clients, so [an earlier fix](abandoned-write.md) caused it.

| How it showed | Cause | Fix |
|---|---|---|
| Of 1,000 `SETNX`s sent as by `nc -N`, 578 to 750 were refused, on 4 of 12 connections | 512 started at once, so the first reply came after the 200 ms of trust | Only the first write starts on trust. The others wait until its reply is acknowledged |
| Every write was refused if the node was some 10 ms late | The client's kernel sent its FIN again, which then looked like a timeout's | A FIN within 25 ms of a command that was read after it is tested, though never trusted |
| `INCR` was refused after a silence | No byte of its reply could go ahead as the test | Conditional writes that return an integer send `:` ahead |

**What stays open.** The replies of `SET NX`, `GETSET` and the like can begin in two ways. If one is first, and the client is not trusted, nothing can test it, and it is refused.
A node that stood still for 75 ms refuses every such client, since it can't date the commands. On a machine with a load of 260, that left 1 of 36 batches refused.

On three real nodes, OpenBSD's `nc -N` had `SET a 1 NX` and `SET b 2` served 600 times of 600, and `redis-cli --pipe`, which never ends its output, 208 of 208.
Both writes were refused if the commands came 0.4 s after the connection, and as the very first commands of a new process (2 of 2), whose cold code took up to 0.34 s over them. With a plain `SET` first, both cases were served.

Under TLS 1.2 no reply follows a `close_notify`. That protocol has no half-close, and the JDK closes both directions.

**Tests.** In `GoneClientTest`: `aBatchOfConditionalWritesIsServedThoughItsFirstReplyIsSlow`, `soIsOneWhoseServerIsOnlyALittleLate` and `butOneWhoseClientHasOnlyEndedItsOutputIs`. `evenIfItBeginsWithSetNx` is expected to fail.

**Cost.** A [proxy passes any test](closed-connection-writes-on.md#what-stays-open). So behind one, a client that gives up within 25 ms on a late node now counts as half-closed, where the limit was 5 ms.
And such a client's `INCR` can start after a silence, as its `SET` could. An `INCR` of text leaves an unfinished reply if its `:` has gone ahead.

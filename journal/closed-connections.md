# What a closed Redis connection means

**Problem.** A client that times out closes its connection and may write the key again elsewhere. If its first server was only paused, the old write can then land over the new one.
Release 0.3.0 tried to read from TCP whether a client had given up: the gap between its last bytes and its FIN, whether it acknowledged a reply, whether a silence came before.
That took four classes and over a dozen timing constants. It dropped writes with no fault present, and it missed clients that time out without closing.

**How we knew.** Writes applied, on one machine. The figures for 0.3.0 are from an earlier run by a reviewer (a model).

| Client | Redis 7.0.15 | 0.3.0 | Now |
|---|---|---|---|
| Connect, one `SET`, close | 30/30 | 25/30 | 30/30 |
| Idle for 0.3 s, one `SET`, close | 30/30 | 0/30 | 30/30 |
| `SELECT 0`, `DEL`, close | 30/30 | 0/30 | 30/30 |
| 100 `SET`s, close | 3,000/3,000 | 30/3,000 | 3,000/3,000 |
| 5,000 `SET`s, output ended 40 ms later, twice | All | 112 | All |
| 100,000 `SET`s as `nc -N` sends them, three times | All | All | All |
| The same with a server pause of 200 ms, twice | All | All; 496 | All |
| Stale `SET` in a pause of 2.5 s, client closed | 10/10 | 0/10 | 0/10 |
| The same, connection left open | 10/10 | 10/10 | 0/10 |
| Connect, `SET` and close within a pause of 0.5 s | 10/10 | Not run | 0/10 |

## The rule

A close alone means nothing. What makes a command old is that the server stood still, and the server can measure that itself (`Pulse`, `WriteGuard`).

- A write takes its place within 2 s of the server's last progress on its connection, or never.
- If the client has closed, a standstill of over 250 ms is enough to cancel it.

A write asks just after its version is reserved. Any write that starts later outranks that version, so a pause after the question does no harm.
A cancellation lasts until the connection has caught up. If much input waited, the connection ends as in a stop, because its client's kernel may hold more old commands, and nothing marks where they end.
The first version ended every cancelled connection. That closed clients which had only a `GET` waiting, since the server can't tell what unread input is.

A write used to cost a system call, and now costs a reading of the clock. The kernel is asked only after a standstill: which connections have unread input, and which have closed.

## Options

| Option | Outcome |
|---|---|
| Guess from the FIN (0.3.0, last in fa5aa184) | The table above |
| Apply everything, as Redis does | A paused gateway undid 20 of 20 later deletes |
| Date commands by the kernel's receive timestamp | Tried by the reviewer. A command 3 s old read as 14 ms old once another followed it |
| Each connection renews its own time at every step and wait | Dropped on paper. Every kind of wait would have to renew it, and a forgotten one would cancel healthy writes. So a running loop counts as progress, except between a standstill and the connection's next step |
| Count a write's 1.5 s from before the standstill | Dropped on paper. After a pause of 1.3 s, writes would end uncertain that now succeed |
| Give queued writes only 2 s after a reset | Dropped on paper. A client that closes always draws a reset, so a long batch on slow disks would be cut short with no fault present |
| Remember a standstill, and cancel if a FIN comes later | Dropped on paper. One pause early in a bulk load would cancel its tail. So a close that is still queued behind a long pipeline counts as an open connection, and gets the 2 s |

Netty closes a socket when a write fails, and with it the commands that are still unread. That is now off for Redis connections. After a reset, reads are skipped and writes run.

An independent tester (a model) found that TLS clients still lost writes with no fault: 16 of 1,000 were applied. After a close alert, Netty's `SslHandler` takes a reset as its cue to close the channel.
It now passes the reset on (`ClientSocketTest`). The same tester showed the last row of the table above: a pause of 1 s, 400 KB of `SET`s and a close undid 400 later deletes. The manual had not said so, and now does.

## Network cuts

A command that a cut held up arrives looking new. Keepalives narrow that: after 10 s without an answer the server drops the connection, and the command meets a reset. That also frees the places of clients
whose machines have vanished, which took over two hours.

Probes stop while a reply is in flight. `TCP_USER_TIMEOUT` covers that, but Linux also applies it to a live client that has no room to receive, which would close slow readers. So only native links use it, and
`LostClientWatch` asks the kernel whether its retransmissions go unanswered. Its first version closed the socket in the ordinary way. The test showed that the kernel then kept it, to go on sending the reply.

The price is that a cut of 5 to 10 s can break an idle Redis connection, and that each idle one is probed every 5 s.

## What no store can cure

"Sent just now" and "sent during a cut, and given up" arrive as the same bytes at the same moment. RESP carries no time and no deadline, so a server must treat both alike, and it must apply the first.
The same holds for a proxy that keeps a command. Valkey 9.1.0 confirms it: ten clients sent a `SET` into a cut of 3 s and closed, the keys were deleted meanwhile, and all ten came back.

A shorter pause is the same case within the server. It could be refused, but the bounds would then fail healthy clients at every hiccup. The Java client has no such limit, since it is its own coordinator.

**Tests.** `WriteGuardTest`, `ClosedClientTest` and `VanishedClientTest`. The first two move the clock by hand.

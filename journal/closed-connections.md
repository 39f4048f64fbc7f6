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
| Remember a standstill, and cancel if a FIN comes later | Dropped on paper. One pause early in a bulk load would cancel its tail. |

Netty closes a socket when a write fails, and with it the commands that are still unread. That is now off for Redis connections. After a reset, reads are skipped and writes run.

An independent tester (a model) found that TLS clients still lost writes with no fault: 16 of 1,000 were applied. After a close alert, Netty's `SslHandler` takes a reset as its cue to close the channel.
It now passes the reset on (`ClientSocketTest`).

## A close behind a long pipeline

The first version took a close to count once its FIN had arrived. The same tester showed what that missed: a pause of 1 s, 400 KB of `SET`s and a close undid 400 later deletes, where 0.3.0 undid none.
The server's socket was full, so the FIN waited in the client's kernel.

Now a connection whose socket may have been full at a standstill starts no write until its client's system has answered some output (`CloseProbe`). A closed socket answers with a reset, and any other with an acknowledgement.
The output is the next reply. If that belongs to a write that is held, that write is refused. There is no new timing constant: the wait ends with the answer, or with the 2 s.

| Option | Outcome |
|---|---|
| Go on asking for a close until the old input is used up | Dropped on paper. A whole window of writes starts before the first reply draws the reset. And the FIN of `nc -N` arrives in the end, which would cancel its tail |
| Read on before the first write, as 0.3.0 did | Dropped on paper. It holds megabytes for each client, and can't tell `nc -N` from a close: 0.3.0 served 112 of 100,000 after a stall |
| Refuse whatever may have filled a socket | Dropped on paper. Every bulk load would fail at a pause of 250 ms |
| Hold the writes, and send the first byte of the next reply ahead (67f2c6f5) | No key came back in the tester's six trials of 100 KB to 1 MB. But a second tester (a model) showed that phpredis and Predis take `+` and a cut-off error for success: 8 of 8 refused writes were reported as saved |
| Hold the writes, but run the one whose reply is the output (2bda6725) | A third tester (a model) had an `MSET` revive 400 keys, and a `FLUSHDB` wipe as many. Limited to writes of one key, it still revived one a connection |
| Hold the writes, and refuse the one whose reply is the output (chosen) | No write of a closed client starts. With the early byte, which differs only in that write, loaders of 60,000 `SET`s, open or as `nc -N`, lost nothing to a pause of 0.4 s, or of 1.6 s at their start |

What is left:

- Writes that had started before the standstill can't wait for the answer. Refusing them would fail every open loader, so they get the 2 s.
  They also keep their own deadline of 1.5 s: a pause of 1.6 s in the middle of a load ended 301 and 512 of them in errors, and the rest were served.
- An open client with over 16 KiB waiting has one write refused at each standstill of over 250 ms. Reading ahead to the FIN, within a bound, might spare it that.

## A walk for a client that has gone

A slow `KEYS` or `DBSIZE` used to send the first byte of its reply ahead, to draw a reset from a client that had closed. If the walk then failed, phpredis and Predis took `*` and the cut-off error for no keys.
Now no byte leaves before the reply is known.

| Option | Outcome |
|---|---|
| The early byte (last in 1539cc7f) | The wrong answer above |
| Refuse a slow walk once its input has ended | Dropped on paper. `echo DBSIZE \| nc -N` would fail on any large store |
| Send TCP urgent data to draw the reset | Dropped on paper. A proxy may pass it on as an ordinary byte |
| Let it run until a keepalive draws the reset, behind other walks (chosen) | `WalkPace` bounds all walks together, so the replicas see no more than from one. `KeyspaceTest` checks that 20 walks left behind don't hold up a new one. Between two bare Linux sockets, the reset came 62 s after the close |

## Connections that are made during a standstill

The first version remembered a standstill for 1 s, for the connections that were still to be accepted. The tester made 4,000 in a pause of 5 s, and then let the server limp for 1.4 s. Up to 3,716 deleted keys came back.

Now `Pulse` keeps its standstills, and a new connection is behind since the first that ended after its first command can have arrived. If that moment is over 2 s ago its writes are cancelled anyway, since the thread that accepts can stand still alone.
No key came back in six such trials.

The time of the handshake alone would not do. A pool may open a connection hours before its first command, which would then be refused for a standstill long past. So the accepting thread looks at each silent connection twice a second,
and notes when it last found the socket empty. A late look can only refuse more.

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

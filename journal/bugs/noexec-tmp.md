# With /tmp noexec, read-only or full, closed connections' writes undid later deletes

**Found by** an independent tester (a model) of the clients.

**How it showed.** A gateway or node that had started with such a `/tmp` was paused. redis-py sent a `SET`, timed out and closed, and the key was deleted through another node.
It came back when the gateway resumed, in 12 rounds of 12. Nothing was logged.

**Cause.** Netty unpacks its epoll library into `/tmp`. If it couldn't, the server fell back to NIO in silence. There `Presence` took a connection for open even after its FIN, and `Silence` never waited,
so [the whole guard](abandoned-write.md) was off. So were datagrams, io_uring, the dealing of cores and short slices, which all ask for the same library.

## Fix

- The build unpacks the library into `lib`, and the launcher loads it from there. So a server needs nothing of `/tmp`.
- On Linux, a node or gateway that still can't load it refuses to start, and names the cause and the remedy. The Java client and the other commands fall back as before.
- Without epoll, input that has ended counts as closed, and a write that follows a silence waits until the reads pause.

Refusing alone was dropped on paper. It would have stopped nodes at their upgrade on every hardened host, and at a restart with a full root disk. No attempt failed.

The tester's script then revived no key with `/tmp` noexec, read-only, full or ordinary (0 of 103 each).

## Tests

`NativeTransportIT` and `PresenceWithoutEpollTest`.

## Cost

A server no longer starts on Linux on other processors than x86-64 and ARM64. On other systems, a client such as `nc -N` has its writes refused. No such system was at hand, so only the unit test has run that path.

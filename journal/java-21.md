# The client on Java 21, and beside another Netty

**Problem.** The client needed Java 25, and Spring Boot 3's dependency management replaced its Netty 4.2 with 4.1, which lacks its event loop.

## Datagrams on Java 21

The datagram path calls `recvmmsg` and `timerfd_settime` through `java.lang.foreign`, a preview in 21.

| Option | Against |
|---|---|
| TCP only on 21, behind a check of the version | Most users would lose the path that a crowd of clients depends on, and there would be two paths to test |
| A multi-release jar with Netty's datagram channel for 21 | Two implementations, and four allocations for each datagram |
| Ask for `--enable-preview` | Few teams allow it |
| Compile against JDK 25 for 21, and call only what both have (chosen) | `--release` can't check it |

Only the last was built. The compiler guards a preview API and the runtime doesn't, and 21's API will not change. The calls are in one module, `linux`, whose own API
has no such type, so the others compile with `--release 21`. `examples/check` compiles it with a real JDK 21 as well, and checks that a service on 21 opens its UDP socket.
`javax.crypto.KDF` was the only other thing that 21 lacks. One block of HKDF-Expand is one HMAC.

## Netty

Supporting both 4.1 and 4.2 would mean two loops. So `steadytail-client-bundle` carries a renamed Netty, with its native libraries renamed to match (7.9 MB unpacked).
It is a second artifact, since a classifier would share the first one's dependencies and bring Netty 4.2 along.

## A client that is ready

In a fresh JVM the manual's first snippet, a put and then a get with 10 ms, timed out in 10 of 12 runs at ba88fb7. The get took 14 to 24 ms, and the put 68 to 152.
Waiting for links would not have helped, since the put had already opened them. So `connect` now reads a key from every shard and every set of replicas, and then makes 32 blocking reads.
The get then took 1.6 to 5.4 ms, and none of 12 timed out. `connect` went from about 0.8 s to 1.1. These ran on six reserved cores of a busy machine, against three local nodes.

Reads also settle what "ready" means with a node frozen: they succeed without it, where waiting for its link would not.

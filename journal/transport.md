# The transport

## What a message costs

The expectation was that copying and decoding would matter. An echo between two loops said otherwise: 24-byte requests
and 1 KiB replies over loopback, closed loop, on a shared 32-core virtual machine, one 3-second run each.

| In flight | Allocator | Server CPU per message | With TLS |
|---|---|---|---|
| 1 | adaptive | 52.3 µs | 56.4 µs |
| 1 | pooled | 51.6 µs | 52.5 µs |
| 16 | adaptive | 3.7 µs | 4.5 µs |
| 16 | pooled | 3.1 µs | 5.3 µs |

A turn of the loop costs about 50 µs here, whether it carries one message or sixteen. `strace -c` showed exactly three
calls a turn (`epoll_pwait2`, `recvfrom`, `sendto`), so there was no call to remove: the cost is sleeping, waking and
TCP in a virtual machine. The allocators did not differ by more than the noise, so Netty's default stays.

A profile of a whole node (async-profiler, three nodes, 30,000 operations a second, the same machine) agreed. Of the node's
CPU, sending took 9%, nearly all of it in the kernel, receiving and waiting about 10%, and framing under 1%.

So the design spends its effort on turns and not on bytes:

- All that a turn says to a peer is encoded into one buffer and leaves in one call. Batches grow by themselves with load.
- A connection names its shard in the handshake and moves to that shard's loop, so no request crosses threads.
- Messages are ordinary records with copied arrays. Flyweights could save only part of that 1%.

## Why the loop has its own task queue

Netty runs its queue for up to a second before it looks at a socket again, and only logs what a task throws. Background
work defers itself constantly, and a broken invariant must stop the node. So `NettyLoop` keeps its own queue, runs what was
waiting plus at most 200 µs of what that defers, and then flushes.

## Bounding memory

A limit on each connection is not a bound when there are 20,000 of them and a frame may have 8 MiB. Two designs were
considered, and only the second was built.

1. Reserve a frame's bytes from a pool before reading it, and wait when the pool is empty. A few peers that never finish
   their frames then hold the pool, and everybody else waits. It needs a timeout, and honest clients suffer until then.
2. Never wait. Count what each connection holds, and past the loop's budget close the one that has gone longest without
   progress. The peer that causes the shortage pays for it.

`LimitsTest` offers 420 MiB of unfinished frames, and a bystander's link stays up.

## Cluster ids that arrive late

An empty node and a new client both connect without a cluster id. Checking only at the handshake would let such a link
join two clusters once each end had learned its own. So an end that learns its id says so before its next message, and the
other end checks again.

## Silence

A black-holed peer sends no reset. A dialler that has sent something and heard nothing for 0.3 s pings, and gives up 1.5 s
later. It counts ticks of its own loop, not time, or a client that was itself paused would drop all its links on waking.
This only frees the socket: reads have long since been hedged elsewhere.

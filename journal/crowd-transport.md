# A transport for hundreds of clients

With 256 clients a link carries one request at a time. A node then spent 79 µs on an operation, 64% of it in TCP and wake-ups, against 13 µs with one client.
And each client loop needed a socket for every shard, so 5,000 clients on nodes of 16 shards would have needed 80,000 connections a node.

The aim was 20,000 ops/s a core. **The connections are cured. The CPU is not:** datagrams take about an eighth off a node's cost, where we had expected them to win by far.

Unless it says otherwise, a figure is from an 8-core virtual machine over loopback, on a host that at times stole a whole core. CPU repeats to about 10%. Tails are only a hint.

## The candidates

| Candidate | Commit | Verdict |
|---|---|---|
| A stream for each shard | as released | Kept for dense traffic and between nodes |
| A *trunk*: one connection to each node | 408dd5c | Kept for handshakes and for what datagrams can't carry. Alone it is the dearest |
| Datagrams | 408dd5c | Kept |
| Spaced turns | 408dd5c for any loop, 9f969c0 for a crowd's datagrams | Removed in 3c89268 |
| io_uring for sockets | not built | See below |

Until 9d0288a, `-Dsteadytail.links=streams` or `=trunks` confined a client to one way.

**The transport alone.** `CrowdProbe 256 2 4 plain RATE`, in the transport's tests: 256 clients ask two shards, and every other reply has 1 KB. Node µs a request, and the p50 in µs, one 2 s run each:

| Requests a second | 20,000 | 100,000 | 200,000 |
|---|---|---|---|
| Streams | 31.8, 117 | 16.2, 134 | 9.8, 1,368 |
| Streams, all loops' turns 200 µs apart | 31.7, 262 | 15.2, 524 | 9.7, 1,198 |
| Trunks | 40.5, 163 | 17.1, 187 | fell behind, at 133,000 |
| Datagrams | 31.1, 117 | 13.5, 110 | 8.8, 151 |
| Datagrams, spaced | 32.6, 267 | 11.9, 495 | 8.1, 519 |

With TLS, at 60,000: streams 27 to 31, datagrams 21 to 25.

**Whole nodes.** Three nodes of one shard, warmed and then pinned to a core each, and `bench load --clients 256 --threads 4 --keys 100000` on the other five cores. Runs of 10 s took turns on one cluster, at e44ac17.

| | Ops/s | Server µs an operation | Client | Packets an operation | Read p99, ms |
|---|---|---|---|---|---|
| Streams | 36,000 | 73.7 | 88 | 5.7 | 22 |
| Trunks | 36,000 | 76.6 | 91 | 5.6 | 40 |
| Datagrams | 36,000 | 60.6, 67.5 | 75, 80 | 5.2 | 5.8, 9.8 |
| Streams with TLS | 30,000 | 93.6, 94.4 | 114, 115 | 5.7 | 44, 29 |
| Datagrams with TLS | 30,000 | 80.9, 83.3 | 95, 96 | 5.3 | 10.5, 9.2 |
| One dense client, streams only | 100,000 | 21.0, 18.5, 20.0 | 11.1, 10.8, 10.5 | 0.1 | |
| One dense client, as it chooses | 100,000 | 19.9, 19.9, 17.8 | 11.2, 10.8, 9.8 | 0.1 | |

The last dense runs are of 9f969c0. The dense client moves to streams as it starts, and its CPU is the same. Its first run failed 27,000 operations, on nodes that had just been pinned and had never served a stream.
A repeat of that start failed none either way, so the cause is not known. An earlier set, at 68220d5, had datagrams level with streams in CPU and worse in the tail: see the backlog, below.

**Against the release,** on the same rig: 3c89268, then the product of 42765c5, then 3c89268 again. The difference includes the new index and coordinator. Server µs an operation, and read p99 in ms:

| Ops/s a core | The release | 3c89268 |
|---|---|---|
| 12,000 | 68.1, 14 | 64.7, 10; 56.2, 4.8 |
| 16,000 | 60.5, 38 | 53.8, 15; 43.2, 3.3 |
| 22,000 | 45.1, 45 | 42.2, 29; 38.8, 12 |

At 16,000 the nodes made 4.8 system calls an operation before, and 1.3 and 2.4 after. So the objective held at 16,000 in one run of two, and 20,000 is **missed** on this machine.

## Why datagrams gain so little

Five packets an operation is the protocol's floor, and datagrams are at it. A profile of one node at 45,000 ops/s (68220d5) shows what they cost, in ms of 8 s:

| | Streams | Datagrams |
|---|---|---|
| The kernel sends | 1,690 | 1,844 |
| It wakes the receiver | 225 | 474 |
| It receives | 719 | 296 |
| Epoll | 162 | 232 |
| Buffers, framing and Netty's channels | over 756 | 243 |
| The whole process | 7,624 | 6,743 |

Receiving and the work in Java fell to a third, as guessed. **Sending did not fall at all:** 5.8 µs a datagram, and 1.5 more for the wake-up. Half of the sum is the receiver's side of the stack, which loopback runs on the sender's
core, in sockets that other cores touched last. Apart from the wake-up, no function has over 5% of it. We had charged that cost to TCP, but it is the price of a packet on these machines. At 2.5 replies an operation it is 18 µs, of the 50 that
20,000 ops/s a core allow and the 29 of 35,000. Only fewer packets can lower it, and [relaying](fewer-messages.md) bought those too dearly. A network card moves the receiver's share to the receiver, but hands it the node's own, so we expect no gift from one.

**io_uring** was not built, for the same reason. It can replace epoll and the entries to system calls. With datagrams a turn makes three calls however many clients it serves, and epoll is 3% of the profile.
The prototype with streams had gained 7%. [A later probe](crowd-slice.md#the-floor) with datagrams gained nothing.

**Spaced turns.** One run changed the gap every 10 s, at 36,000 ops/s, so that the host's moods fell on all alike. Four windows each:

| Gap | Server µs an operation | Read p50, ms | Read p99 |
|---|---|---|---|
| None | 60.2, 61.1, 56.1, 61.5 | 0.47 | 6.6, 4.8, 2.3, 3.4 |
| 200 µs | 57.1, 58.5, 58.2, 60.2 | 0.67 | 6.8, 4.4, 4.5, 3.6 |
| 400 µs | 54.7, 55.8, 52.4, 52.6 | 0.89 | 4.8, 6.9, 7.7, 4.0 |

Separate runs had suggested a tenth at 200 µs, and a better tail. That was noise. A nap saves only sleeps, and a loop at its limit has none, so it adds no capacity and takes its time from every read.

## The design

[The manual](../docs/internals/network.md) says what it does. These were the choices.

- **Large replies.** A shard can't dial a client. It could hold the reply and ask the client to open a stream, but then a rare large value waits for a TLS handshake, and without UDP every shard needs its connection again.
  So the trunk carries any shard's messages, across loops. That hop is why trunks alone lose.
- **One port.** A port for each shard would need firewall rules that depend on the cores. With `SO_REUSEPORT` and two instructions of classic BPF, the kernel deals datagrams to shards by their first two bytes.
- **Our own `recvmmsg` and `sendmmsg`,** in 100 lines. Netty's datagram channel allocates for every packet. It was not measured against them.
- **AES-GCM, not DTLS.** The JDK's DTLS would need a handshake and an engine for every client and shard, which is the cost that trunks removed. The secret is sent through the trunk rather than exported from it,
  since an application may put another TLS provider under Netty. A sealed request and reply cost a node about 2 µs.
- **No resending.** A timer for each datagram would wake a quiet client more than its requests do, and the coordinator already hedges and asks again. With 1% of datagrams dropped, none of 16,000 operations failed.
  Read p99 went from 2.2 to 5.8 ms and p999 from 4.7 to 56, on a busy machine: a read whose hedge is lost or denied waits 50 ms.

## What went wrong

- **A backlog did not batch.** A stream that falls behind reads a client's several requests at once and answers them in one packet, so it gets cheaper just when it must catch up. The first version took 256 datagrams a turn and sent after every 64 replies.
  Near the limit its p99 was 106 to 216 ms where streams had 37 to 47, though a later run of streams had 143. A turn now takes up to 1,024, and keeps a datagram open for each client until it ends (796b8e7).
- **A path that loses only large packets** was found only by the probe every 3 s, since small replies kept coming. Dropping all UDP for 4 s, and then all over 600 bytes for 5 s, failed 458 of 36,000 operations. A gap in the sequence numbers now
  prompts a probe, and a node that sees a gap leaves one in its own. That, and less patience, failed 6, and at last none (dcc8027, 098471f).
- **Pacing was blind to datagrams.** A client on a [network that is short of packets](fleet.md) spaces its flushes by their packets and by TCP's round trips. All datagrams counted as one packet, and an idle trunk has no fresh round trip. Found by reading, and mended
  in 098471f. It has a test, but has not run on such a network.

## 5,000 clients

Three nodes of 16 shards served 5,000 clients, from two generators, at 10,000 ops/s with no failure. A node had 7,451 connections, the map's followers included. In `CrowdProbe`, four shards cost 17.5 µs a request with 5,000 clients at 100,000 a second.
With streams that run could not connect.

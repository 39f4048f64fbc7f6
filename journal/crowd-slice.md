# Why a crowd costs so much on the Slice

## The problem

With 256 clients an operation cost a node 44 to 50 µs on the Side-by-side rig, and 81 to 85 on the Slice, which has 100. The generator spent 87, and was over its limit. `pause` missed its tail.

Figures are from 8-core VMs and from cores set aside on a busy 32-core one. **The host moves them more than any change below:** ten-second windows of one run, with one build and one load, cost 64 to 91 µs.
So variants took turns within a run, or ran side by side on its nodes. No tail here is a result.

A *quarter Slice* is `bench NAME --form short --nodes 3 --cores-per-node 1 --generator-cores 5 --keys 400000 --rate 30000 --set partitions=512`.

## The floor

A probe in C, not committed, did nothing but echo: 256 sockets sent pairs of datagrams to three pinned servers, and every other reply had 1 KB. At a Slice's 25,000 requests a second for each core, in µs a request, two runs each:

| Path | Server | Generator |
|---|---|---|
| Loopback | 15.3, 16.8 | 24.4, 25.6 |
| The Slice as it was: a bridge, and caps | 19.8, 19.9 | 26.1, 27.0 |
| The bridge without its netfilter hooks | 19.4, 21.9 | 26.7, 27.3 |
| Routed, with caps | 17.9, 17.4 | 25.2, 25.3 |
| Routed, without caps | 17.0, 14.7 | 24.9, 23.2 |
| Routed, and the generator turns every 150 µs | 15.0, 14.0 | 21.9, 21.5 |
| That, at 67,000 a second (one run) | 11.0 | 12.8 |

An operation is 2.5 requests. So **a store that did no work at all would have spent 50 µs on the old Slice,** and its generator 66. Near saturation, as on the Side-by-side rig, the same echo costs 28, since a loop that never
sleeps wakes nobody and stays in its caches. That is also 36,000 ops/s a core, so the aim of 35,000 leaves nothing for the store on these machines.

The probe also settled three candidates, in three rounds each at 25,000 a second:

| Server | µs a request |
|---|---|
| epoll, `recvmmsg` and `sendmmsg`, as ours | 14.3, 15.7, 15.9 |
| io_uring, with a multishot receive and one call a turn | 14.1, 16.5, 17.0 |
| IPv4 sockets with "don't fragment", which spares an ID for each packet | 13.9, 16.1, 16.4 |

At 60,000 a second io_uring had 10.5 to 11.6 against 11.1 to 13.7, which is within the noise. So it was not built into the product. Connected sockets would save the route lookup, 2% of a node, and cost a system call for each reply.

## Where a node's 85 µs went

One profile with kernel frames, of three one-core nodes at 30,000 ops/s on the old rig (ba88fb7), scaled to the 85 µs of its quiet windows. It had all 2,048 partitions, four times a Slice shard's.

| | Node | Generator (94 in all) |
|---|---|---|
| Sending: the sender's own stack | 11.2 | 12.6 |
| The caps, the links and the bridge | 10.3 | 8.5 |
| The receiver's stack, which runs on the sender's core | 9.4 | 10.9 |
| Waking the receiver | 6.7 | 2.1 |
| Receiving | 3.8 | 6.0 |
| Sleeping, and epoll | 2.1 | 12.1 |
| **Packets** | **43.5** | **52.2** |
| Decoding, serving and encoding; or the coordinator and the checks | 9.3 | 27.3 |
| Commits: the thread, and applying them | 9.3 | |
| Disk reads | 3.7 | |
| Repair, pings and the partitions' ticks | 7.7 | |
| Cleaning and merging | 4.1 | |
| The metronome | 1.9 | |
| Control; or arrivals and the noise probe | 1.4 | 7.9 |
| The rest | 4.1 | 6.6 |

So the Slice costs nearly twice the other rig for four reasons. Its loops sleep, and so do its generator's. Its network was dearer than loopback. It reads the disk. And in a short run the compiler is still at work, with up to 25 µs more than this table has.

## The rig

**These gains are the rig's, not the product's.** An older build gets them too, if it is run under this benchmark.

| Change | Why no deployment has that cost | Alone |
|---|---|---|
| Routes in place of a bridge (00393a6) | A switch's work is not done on a node's core | 2.2 µs a request in the probe, so about 5 an operation |
| The generator's loops turn every 250 µs while busy (570d582) | A node does not pay for waking a client on another machine | See below |
| Nodes are polled 30 ms apart (05663c4) | An answer to `/stats` takes about 6 ms of CPU. All replicas spent it at once, every second, which is nearly 1% of the time and can't be hedged | Not measured alone |

The tick changed every 10 s, on two quarter Slices. Cells are the means of seven windows on each:

| Tick | Server µs an operation | Generator | Read p50, ms |
|---|---|---|---|
| None | 74.6, 84.2 | 90.5, 98.1 | 0.58, 1.12 |
| 150 µs | 70.9, 79.0 | 81.7, 89.9 | 0.68, 0.92 |
| 300 µs | 70.4, 76.1 | 77.8, 83.2 | 0.84, 0.99 |

A read waits for a tick on its way out and on its way back, and that counts against the store. Datagrams stayed at 5.1 an operation. On a real network a node takes interrupts that this rig now spares it.

## The compiler

On a quarter Slice a node's cost fell from 97 to 74 µs over three minutes, with no change in load. C2 was taking a quarter of the core, and the code that waited for it ran slowly. That is most of a short run, and all of a rolling restart.

Three nodes under one load had their own flags. Cells are C2's CPU seconds until it was quiet, and the warm loop's CPU against the default's:

| Flags | Crowd, 22,000 ops/s | Dense client, 80,000 |
|---|---|---|
| As they were | 17, 18 | 15, 20 |
| The default limits on traps | 19; 0% | |
| `InlineSmallCode=1000` (d6e48df, chosen) | | 11; +2% |
| That and `MaxInlineLevel=9` | 10; 0% | 11, 9; +4%, +2% |
| `InlineSmallCode=500`, `MaxInlineLevel=6`, `FreqInlineSize=100` | 8; +2% | 7; +4% |
| No C2 at all | 0; +10% | |

We had blamed the flags that keep rare branches compiled. They cost nothing. The work was in compiling the same large methods again inside each caller.

## Other threads on a loop's core

With a node dead nothing can be hedged, so the tail is the loops' own lateness. A trace of turns over 2 ms found the collector, the compilers, and the control and HTTP threads in them up to ten times as often as elsewhere.
Nodes under one load swapped priorities every 6 s. Cells are the share of a loop's ticks that ran over 1, 2.1 and 3.1 ms late:

| Niceness | Two survivors at 20,000 ops/s, 7,400 ticks | Three nodes at 27,000, 13,000 ticks |
|---|---|---|
| As it was | 1.57%, 0.54%, 0.27% | 2.99%, 1.02%, 0.52% |
| Control and HTTP at 10, C1 at 15 (59f7f5d, chosen) | | 2.03%, 0.62%, 0.28% |
| That, and the young collector at 10 | | 2.44%, 0.84%, 0.41% |
| Control at 12, HTTP and C1 at 15, background I/O at 8 | 0.89%, 0.38%, 0.16% | |
| That, and the collector at 12 | 0.65%, 0.15%, 0.07% | |

The two trials disagree about the collector, and lowering it [has cost memory](jvm.md#the-heap-in-a-flood), so it stays at 5. The log can depend on background I/O, so that stays too.

## A crowd kept a stall going

`ChoiceModel JOLT 256 0.9` has six loops that are 70% busy, two hot keys, and one stall of 100 ms. The clients never recovered from it. A trace showed two causes, both of which one dense client hides.

- **Probes.** Each client probed a silent replica every 4 ms. From 256 of them that is more than twice a shard's load, and it arrives just when the shard is behind. It is now one in 50 ms (b1bca98).
- **A busy loop passed for a short disk.** A disk's answer waits for the loop's next turn, which in a backlog is over 10 ms. Clients then read versions first, to spare the disks, and three requests a read in place of two kept the backlog up.
  Real nodes near their limit drew 304 to 308 first requests where 300 are needed, which fits. The meter now leaves the loop's share out (adab8ab).

Cells are p99 / p999 in ms, one seed each. `JOLT` is chaotic, so trust only its order of magnitude.

| | `JOLT 256 0.9` | `LOSS 256 0.9`: 1% of messages | `STALLS 200 0.25` | `SLOW_DISK 200 0.25` |
|---|---|---|---|---|
| Before | 555 / failed | 3.3 / 65 | 1.4 / 3.5 | 1.0 / 2.0 |
| The meter | 300 / failed | 3.3 / 62 | 1.4 / 3.6 | 1.0 / 2.0 |
| And a quicker resend (3029209) | failed | 3.3 / 10 | 1.4 / 3.6 | 1.0 / 2.0 |
| And fewer probes | 38 / 62 | 3.3 / 11 | 1.3 / 3.4 | 1.0 / 2.0 |

The quicker resend uses the fact that reads are served in order. Once a later request has been answered, only the disk explains a wait, so the request is sent again after 8 ms and twice the disk's stated wait. Writes still wait 50 ms.

Two more ideas were tried in the model only, and dropped:

| Idea | Result |
|---|---|
| The emptier the hedges' budget, the longer a read must wait to spend it | Under `HICCUPS` p99 fell from 6.5 to 5.5. Under `LOSS` it rose from 3.3 to 4.4, and a freeze found the reserve smaller |
| Replies state the shard's rate, and versions go to the less busy replica | The busiest of six fell from 1.2 times the mean to under 1.1. But p99 was 2.3 to 5.4 by the constants, against 2.6, so nothing showed a gain |

## Scenarios on a quarter Slice

One run each at 20,000 ops/s, between d6e48df and bdc2928, with no wrong answer. One of three nodes is a harder loss than one of six, and a one-core node has twice the side threads for its core.

| Scenario | Windows met | Its own conditions |
|---|---|---|
| `brownout` | 12 of 12 | Held: 1.046 value requests a read, hedges at 1.2% |
| `storm` | 2 of 13, p99 up to 18 ms | Held: votes in 14 s, and moved 62 MiB for 64 missed. The earlier 1.6 times did not recur |
| `rolling` | 2 of 14, up to 27 ms | Held: no failed request |
| `overload`, 140,000 offered by nine cores | Waived | Held: 94,000 served a second, in order. But 2,500 writes a second ended uncertain |

We had expected `overload` to collapse, since a refusal costs a node the same packet as an answer. It does not, as a backlog puts several of a client's requests in one datagram: an operation then costs 30 µs.
The uncertain writes were not traced. Full sockets drop datagrams, which would do it.

## The cipher

With TLS it is 6% of a node, and three tenths of that is the key schedule, which is redone because one cipher serves all flows. A cipher for each flow would save under 2%, so it was left.

## A real client

The probe, as one client of 5,000 ops/s, spent 98 µs on an operation, and at 400 ops/s 205. That includes sleeping until each arrival, which `bench client` subtracts: about 22 and 90 µs. So the floor is about 76 and 115,
where **half of the old cost is 46 and 124.** Even with turns 1 ms apart the probe needed 59. So the aim is under the floor at one rate, and at it at the other. Only fewer packets could reach it, and [those were tried](fewer-messages.md).

A blocking call at 5,000 ops/s had 133 µs in a profile: 42 to send, of which half wakes the nodes; 39 to park and wake the caller; 19 for the loop's sleep and receiving; and 33 for the rest.
A caller that read the socket itself could save the wake-up and the loop's sleep, about a quarter, but only while no other call waits. It was not built.

`bench client --cores 0-7 --cores-per-node 1 --generator-cores 5 --calls async,platform --seconds 6 --warm-up 8`, three runs in turn on one 8-core VM. Net µs an operation:

| Calls | ops/s | 0dce02a | 59f7f5d |
|---|---|---|---|
| Asynchronous | 5,000 | 108, 90, 97 | 112, 91, 99 |
| | 500 | 276, 225, 269 | 269, 206, 217 |
| Platform threads | 5,000 | 123, 121, 134 | 139, 139, 131 |
| | 500 | 265, 368, 395 | 293, 309, 304 |

The aim is missed, and blocking calls at 5,000 ops/s still cost up to 14% more than in the release.

## The dense client

Three one-core nodes at 70,000 ops/s, after 45 s, three runs in turn on another such VM. Server + client µs an operation were 37.6 + 20.0, 35.6 + 18.8 and 36.5 + 18.7 at 0dce02a, and 31.2 + 22.1, 28.3 + 20.1 and 28.7 + 19.8 at 59f7f5d.
The sum fell by 7 to 12%, mostly through other work on the nodes. The client's own part is 6 to 10% higher, which was not traced.

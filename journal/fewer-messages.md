# Fewer messages and wake-ups for a crowd

A write is ten messages again: see [A write in two round trips](two-round-write.md).

## The problem

With 256 clients nothing shares a packet. A read is four messages and a write ten, so the standard mix makes five an operation, and each costs more than the work in it.

Figures are from an 8-core virtual machine, with three nodes of one core, 100,000 cached keys and 256 clients, over one 10-second window after 25 s (`bench capacity --no-search`).
CPU is in µs an operation, less the compiler's. Identical runs differ by a tenth, so only the counts are exact.

## One message to a replica

A replica that consults its peer and then answers still makes four messages, two of them between nodes. We built a form with three: the client asks Q, Q passes its vote and the
request to P, and P sends both votes and the value to the client (138f422). No rule changes, since both vote after the call began. A write's first step went the same way.
It does all that consulting does with one message less, so consulting was not built apart.

| Ops/s | Relayed: server + client | Read p99, ms | Direct: server + client | Read p99 |
|---|---|---|---|---|
| 15,000 | 147 + 115 | 5.5 | 137 + 128 | 3.9 |
| 28,000 | 94 + 83 | 24.1 | 78 + 82 | 3.8 |
| 28,000, again | 87 + 82 | 8.3 | 81 + 94 | 5.6 |
| 7,000, before datagrams, on a busy 32-core machine | 248 + 164 | 6.3 | 223 + 179 | 5.2 |

Datagrams fell from 5.2 to 3.5 an operation, and packets between nodes rose by 0.25 to 1.0. The clients saved about a tenth. But the nodes paid 7 to 20% more in every pair, and the tail was longer.

We had expected the nodes to break even at worst, since each still receives one message and sends one. But the middle one is on TCP, which costs about three datagrams. A read also waits
in two queues in turn, not side by side. And a late one doesn't say which replica is at fault, so its hedge took three requests.

Three nodes are the best case: a shard has two peers. At 60 nodes it has twenty, and 8,300 reads a second make one every 2.4 ms on each link, so the middle message never shares a packet. That is thinner
than the last row, where there was one a millisecond. Fewer partners would not reach even the density at which it lost. Removed in bb2f75f.

Forwarding a write's copies between nodes swaps datagrams for those same messages, with a kilobyte in each, so it was not built.

## A write in one round

It would save four of the mix's thirty messages, 13%. We found no safe form that leaves reads alone.

The writer guesses a version from the clock, and each replica says whether it held a newer one. If two say no, the guess was above every finished write. But let A say no, B say yes and C be silent.
If C took it, a read may have returned the value, and writing it again under a higher version would apply it twice. If C held the newer version too, that write had finished, and stopping would lose this one.
Only C can tell, so a frozen node would make writes of hot keys uncertain. Deciding without C needs readers to lock a version before they return it, which is a second round for reads. The first step is also where a
write is refused cleanly, and where it gets its era and [its time](failed-writes.md).

## A third copy that is not acknowledged

The two replicas that gave the version acknowledged. The third was asked to only after 8 ms, or a decline (9b8bb6d). At 20,000 ops/s, two pairs in turn:

| | Datagrams an operation | Server + client | Write p99, ms |
|---|---|---|---|
| Silent third | 5.02, 4.99 | 108 + 112, 101 + 109 | 15.0, 13.5 |
| All three answer | 5.18, 5.13 | 109 + 115, 107 + 116 | 24.8, 13.3 |

It saves the 3% of datagrams that it must. CPU fell by 1 to 6%, which these runs can't tell from noise. We had feared for the writes' tail, which showed nothing here. But a write that meets a frozen node
waits 8 ms more, and it is a second path through the most important step. Removed in b225448. It is worth another look on a rig that resolves 3%.

## A real client's wake-ups

The aim was half of the CPU that a `SteadytailClient` spent at 500 to 5,000 ops/s. It was **missed**.

A call woke the loop, the replies woke it again, and a timer that nobody needed woke it a third time. Now the timer is cancelled (138f422), a write sleeps until its acknowledgements seem lost (66e1e55), and a caller that
finds the loop asleep borrows it and sends its own datagrams (99d591d). `bench client` ran twice, each time beside 0dce02a on the same machine, with one core for each client. These include the change to datagrams.

| Calls, ops/s | Before, µs an operation | After | Context switches in the second run, before and after |
|---|---|---|---|
| Asynchronous, 500 | 209, 166 | 171, 142 | 4.7, 2.9 |
| Platform threads, 500 | 228, 121 | 162, 95 | 7.0, 4.0 |
| Virtual threads, 500 | 223, 244 | 190, 238 | 9.1, 6.7 |
| Asynchronous, 5,000 | 80, 65 | 76, 72 | 2.5, 2.5 |
| Platform threads, 5,000 | 91, 67 | 76, 74 | 4.7, 3.9 |
| Virtual threads, 5,000 | 79, 64 | 73, 79 | 5.8, 4.6 |

So 3 to 29% is saved at 500, and nothing that holds at 5,000. There a loop that was woken used to find several calls, and each caller now makes its own system call.

A profile at 500 shows what is left. Of the client's own CPU, a third is `sendmmsg`, which on loopback also delivers the datagrams and wakes the nodes. Over a quarter is the loop's one sleep. The rest is the codec and
the coordinator on a core whose caches have gone cold, with no method above 2%. One send and one sleep are the floor, and they are three fifths of today's cost, so half of the old cost is about the floor itself.

| Further cure | Verdict |
|---|---|
| One reply for a read, by relay | Tried above. A real client's cost moved by −32 to +8%, in one noisy pair |
| The blocked caller reads the socket itself | Not built. The loop's epoll would be woken too, unless the socket left the set for each call |
| Gather calls and replies on a tick | Not built. At 500 a second it would need a tick of several milliseconds |

# What sixty machines taught

The figures that these fleets ended with are on [their own page](fleet-dense.md). These are the steps on the way, one run each, on shared
virtual machines whose network is a tunnel that costs CPU for each packet. Runs minutes apart differ a lot, so only large
differences mean anything.

## The hosts' congestion control was BBR

With 6 nodes and 2 client machines at 120,000 ops/s, even a bare echo had a read p99 of 53 and 66 ms. The tunnel was the
first suspect. But the hosts default to BBR, which paces bursts and shrinks its window every ten seconds. With CUBIC the
same echo gave 10 and 17 ms. Sockets now ask for Reno, the one algorithm that Linux lets every user choose. A later echo with
Reno, four client threads and busier hosts gave 23 and 41 ms, so some of that gain may have been luck.

## Nearly every request was its own packet

A loop's turn batches what it has for each node, but with 49 nodes it seldom has two. The cure tried was a least gap between
a client loop's flushes. Bare echo, 49 servers, 19 clients, p50 and p99 in ms:

| Ops/s | No gap | 1 ms at the clients | 2 ms at the clients, 0.5 ms at the servers |
|---|---|---|---|
| 490,000 | 14, 43 | 13, 39 | |
| 980,000 | 22, 71 | 15, 40 | 13, 39 |

On 6 nodes the gap lowered p50 (6.0 and 11.4 ms to 3.3 and 3.4) and not the tail. A fixed gap would double the latency on
loopback, so it follows the kernel's round-trip estimate: an eighth of the median, nothing under 150 µs, at most 5 ms. A
gap at the servers added little, since replies leave in the batches that requests came in.

## A hot key collapsed its replicas

The top Zipf key takes about 5% of all traffic, which is 50,000 reads and 10,000 writes a second here. Its replicas
nearly always disagree. With two threads on each of 16 clients, one of them had received 11.8 million write-backs beside 4.2
million value reads, and had dropped 630,000 writes, which can only make it disagree more. Median latency was about 200 ms,
and up to 2.5% of a window's operations failed.

Now a loop keeps at most three reads of a key under way, and later callers share the next one. The median went back to
23 ms, with no failures. That run also had one thread a client and the 5 ms cap on the gap in place of 1 ms, so the
three changes can't be told apart. An earlier run on 49 nodes, with one thread and no sharing, had not collapsed, but made
12.3 million write-backs for 45 million reads.

Sharing changed the timing of a seeded test, and one read of it then ran out its second. My first guess, an empty budget
for resends, was wrong. Its trace showed two older faults. The read kept asking a replica to catch up although that replica's
fence was newer than the quorum's, so that its answer could never count. And the wait for a lost request doubled with every
request to that replica, answered or not. Now such a read asks the others again, and only silence lengthens the wait.

## Moves starved their own last step

Growing from 49 to 60 nodes, each newcomer had 6 GB to take in. Four and a half minutes in, only 271 of 1,122 copies had
moved, and up to 63 partitions at a time sat in the handover, with two voters. The handover's short pull was queued behind
the bulk copies, in the same twelve turns, and the map aborts a handover after 30 s. No test had shown it, since their
partitions copy in milliseconds. Bulk copies now have turns of their own, and a partition keeps its turn from one source to the next.
After that the samples that I read showed at most 5 in the handover. Then 464 copies moved in 197 s, but mostly with the disk caps off.

## The second fleet was worse

Sixty nodes of 05d9090 had a p99 of about 300 ms and failed 0.19% of operations, where 0.1.0 had 136 ms and none. Too much differed to blame one thing:

- Machines were scarce, so there were 11 generators instead of 16, each with 109,000 operations a second. Their hosts stalled the noise probe for over 20 ms in every window.
- A client now [refuses](overload.md) when its own queue would take a quarter of the deadline. With round trips of 250 ms that is the usual state, and 0.1.0 would have waited.
- Halving the load left the p99 near 200 ms, which suggests one slow machine or link rather than a shortage. It was not found.

The echo that would have settled it was tried twice and gave no result. The first time it waited for the machine that had been destroyed.

On 24 nodes at 960,000 Zipf operations a second, one generator of eight had 99% of the failures, all of them refusals.

`node remove` gave up waiting after 23 s, and said that the removal was held up by the other node that was down. It was not: the copies were restored. The
command takes any problem that needs an operator for its own once no copy has finished for a while, and at 60 MB a copy none had. 1ee0d5d cured that.

## The cause was the client's own packets

The third fleet had 60 nodes and 20 generators, and a sampler of each machine's counters. A throwaway build read its constants from a file, so
that one run could change them every 10 s. Figures in the rest of this page are the **median generator's** p50 and p99 in ms, for one
window each, at 1,200,000 ops/s unless stated. Merged histograms have a higher p99, because the slowest machines set it.

The suspects were the early refusals, one slow machine, and TCP's retransmissions. It was none of them. The tunnel is one thread on each
machine, and on the generators it was 96% busy. Two loops flushed to 60 nodes each, every 2 to 5 ms. The gap was an eighth of the round trip, so
it could reach the 8 ms that was needed only through a queue of 64 ms, and it stopped at 5. The median generator retransmitted under 40 of 130,000 segments a second.

| On the same nodes, two loops | p50 | p99 | Failed in 20 s | Generator's tunnel |
|---|---|---|---|---|
| 0.1.0's client | 43, 48 | Over 1% failed | 697,000 | 97% |
| That build, set to the gap of fa83151 | 32, 34 | 398, then over 1% failed | 499,000 | 96% |
| The bare echo, with that gap | 28, 27 | 268, 203 | It has no deadline | 93% |
| A gap of about 10 ms | 14, 15 | 32, 35 | 0 | 59% |

So the refusals were a symptom, and are unchanged. With one loop, against the final nodes, 0.1.0's client had a merged p99 of 89 and 98 and failed 3,125 operations in 20 s.
 The echo alone, with fixed gaps:

| Gap | Two loops | One loop |
|---|---|---|
| 2 ms | 29, 233 | 14, 29 |
| 4 ms | 21, 52 | 7.7, 21 |
| 8 ms | 11, 26 | |

A longer wait was quicker, and what counted was packets from the whole process. The rule is now about 32 packets in a round trip (77cf4f6). With one loop,
48, 32 and 24 packets gave 9.6, 10.3 and 11.4 at p50, and 22 or 23 at p99. At a tenth of the load it costs 1 ms at p50 (4.0 against 3.0) and saves 0.8 at p99.
It is off up to eight links a loop, and up to a round trip of 1 ms, so that a rig or a fast network is left alone. Six loops, which is 360 links, now give 19 and 39 with no failure.
Calls that block are held less. With every call marked so, one loop gave 12 and 37.

One connection for each node, shared by a client's loops, was not built. It would put a hand-off between threads on every request, and one loop, the default, carries
60,000 operations a second here. Choosing replicas to which a packet is about to leave can't help: every link has one in every flush.

## What else was tried

Each row is from nearby windows of one run, with one loop and Zipf keys.

| Change | Without | With | Its cost | Verdict |
|---|---|---|---|---|
| Acknowledgements wait for the link's next replies | 10.7, 26.8 | 10.1, 24.5 | Write p99 36 to 39 | Kept (1f7838c). Nodes send 39% fewer packets, and the generator's tunnel falls from 56% to 43% |
| Three values at once from a slot where 3% of reads disagree | 10.2, 26.9 | 10.0, 21.5 | Half as many value requests again | Kept, only while packets are paced (0fe0864) |
| Instead, one value and both other versions, from 8% | 26 | 24.1 | Twice the refetches | No |
| Instead, two values and a version, from 8% | 26 | 22.4 | | No: it needed more code for less |
| Only the last of a hot key's waiting puts is sent | 17.7, 48.8 | 16.4, 34.3 | Write p99 70 to 78 | Kept (55b911c). This row is at 1,800,000 ops/s on two loops. At the usual load it gave about 3 ms |
| Flush a quarter of the links at a time, four times as often | 10.1, 24.7 | 10.5, 33.5 | | No |
| Two shared reads of a hot key under way, or one, instead of eight | 27 to 29 | 32.0, 36.5 | | No |

The losers were switches in the throwaway build, and were never on main.

Staggering was expected to win, since a flush's replies all come back together and queue. But a write's three copies then leave at different times, so
third replies went from 4 to 10 for each 100 reads. It lost with uniform keys too (27 against 21), where a read waits for the later of two flushes.

Under Zipf traffic 3.5% of reads found a disagreement, and their second round was the p99: uniform keys had 21 where Zipf had 26. That is why
extra values paid. On a fast network they would only cost bytes.

The sharing of puts is flattered by the benchmark, in which one generator writes each key. Twenty writers of the top key would each have about ten puts
under way, and share few.

A node can't tell a pacing client from one that waits for each write, whose acknowledgement must not be held. So the client says when its next batch is due.

**On loopback** b672ce9 and 0fe0864 ran twice each, in turn, on each of 20 VMs. The table has the median of the VMs' ratios, new to old.

| Three nodes | Server CPU | Client CPU | Read p50 | Read p99 |
|---|---|---|---|---|
| One shard each, 80,000 ops/s | 0.98 | 1.00 | 0.99 | 0.98 |
| Four shards each on five cores, 50,000 ops/s | 0.99 | 1.00 | 1.09 | 0.90 |

The second row's p50 is real, since all ten VMs showed it. Those twelve shards were short of cores, which probably took round trips past 1 ms.

## One stall that was not explained

In a rehearsal 399,000 operations failed within three seconds. At least a dozen nodes answered versions at once, but said "busy" to values or left writes
unacknowledged, which is how stalled disks look. It began half a second after one node was frozen, so that was the suspect. Four more
freezes, of that node and two others, failed nothing. The disks were not being sampled the first time, so a stall of the machines' storage is a guess.

## Left over from the final run

- A node that returned after ten minutes was at once given five more partitions, to even out a removal. Their handover lasted the map's 30 s and was aborted,
  so 307 MB were copied twice. The second attempt, after the catch-up, took a few seconds. Its short pull probably waited behind the catch-ups, as it once did behind bulk copies.
  Since efab04a such a move waits until its newcomer is whole. Only the simulator has tested that.
- Zipf keys at 2,100,000 ops/s had a p99 of 41 in a trial, and 79 on the final code, three minutes after a restart and with eight times the write-backs. Whether the
  cold caches, the place of the hot keys or the extra values did that was not found out.
- By "nothing fails" alone, sixty nodes reach at least 35,000 a node with uniform keys, which is 87% of six. The bound on p99 was chosen before either search, so 75% stands.

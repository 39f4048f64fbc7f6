# The JVM: collector, heap and warm-up

The collector, the priorities and the limit on a loop that copies [have since changed](hot-loops.md).

The heap's size and the compilers' priority [have since changed](cold-code.md).

## The rig

An 8-core virtual machine. Three nodes, each pinned to two cores, with one shard; the generator had the other two cores
and one loop. The standard mix on 100,000 keys at 30,000 operations a second:

```
bin/steadytail up --set shards=1 --set cache=500MB      # flags in STEADYTAIL_NODE_JVM; then taskset
bin/steadytail bench load --seeds ... --keys 100000 --preload --rate 30000 --warmup 10 --seconds 30 --threads 1
```

After the first window one node got `kill -9`, and was started again a second later. This is half the customer's load for a
node, since the generator had only two cores. The runs are short, so nothing here speaks for cleaning or long uptimes.

## A wrong turn first

The first runs, at 40,000 a second, had a read p99 of 10 to 25 ms in nearly every window, whatever the collector. A profile
had shown the C2 compiler taking 12 CPU seconds of a node's first 30, so the compiler got the blame. Lowering its priority
in the nodes, and then in the generator, changed nothing.

Timing each task on each loop showed that the long stalls were in the generator: 8 to 35 ms, in any task at all, until they
suddenly ceased. Its heap started at 512 MiB with a far larger maximum, and ZGC grows a heap on the thread that allocates.
With `-Xms` equal to `-XX:SoftMaxHeapSize`, and pre-touched, the first window's p99 at 30,000 a second fell from 12.4 ms to
2.1 ms. Nodes already had those flags, and gateways now have them too. An application that uses the Java client under ZGC
needs the same.

## Results

Read p99 / p999 in ms, two runs each, in rotation. No run had a wrong answer or a failed request.

| Nodes | Calm window | Kill and restart | Window after | Ready after | Longest safepoint |
|---|---|---|---|---|---|
| ZGC | 2.1 / 5.0, 1.1 / 2.6 | 7.0 / 15.4, 3.4 / 10.2 | 1.6 / 3.2, 1.5 / 4.1 | 8.0, 6.5 s | 4.0, 0.3 ms |
| G1, 5 ms goal | 1.6 / 4.3, 1.7 / 5.0 | 6.5 / 12.6, 8.8 / 18.7 | 1.4 / 3.0, 1.6 / 7.3 | 6.1, 6.6 s | 10.5, 11.4 ms |
| ZGC, compilers at nice 19 | 1.8 / 4.6, 1.8 / 4.9 | 5.7 / 10.8, 4.0 / 10.9 | 1.6 / 4.4, 1.5 / 4.2 | 7.6, 6.5 s | 1.3, 0.3 ms |
| ZGC, 6 s rehearsal | 1.3 / 2.9, 1.8 / 4.7 | 4.6 / 12.8, 5.3 / 14.8 | 1.6 / 3.9, 3.5 / 6.2 | 11.6, 13.5 s | 3.5, 0.3 ms |
| ZGC, default time slices (one run) | 1.5 / 4.5 | 6.5 / 18.9 | 1.2 / 2.9 | 6.8 s | 1.7 ms |
| ZGC, TLS | 12.4 / 38.1, 2.3 / 8.6 | 7.3 / 14.4, 20.7 / 47.9 | 1.5 / 4.8, 3.1 / 8.3 | 8.8, 10.0 s | 1.1, 1.4 ms |

In the calm window the first and fourth rows are the same system, so they show the noise: a factor of two. Server CPU in that
window was 51 to 75 µs an operation for those four runs, 64 and 66 with G1, and 65 and 73 with TLS.

## ZGC, not G1

While all three nodes run, the two can't be told apart, since a hedge covers one node's pause. G1 stopped a node for 10 to
13 ms in each of its five runs, early ones included, despite its 5 ms goal. That reaches the client whenever there is nobody
to hedge to, which is when it matters. ZGC had no allocation stall, and took about 2.5% of a node's CPU in the profile.

## No rehearsal

Servers [now rehearse](rehearsal.md).

The rehearsal (commit 449d5ec, `-Dsteadytail.rehearsalSeconds=6`) loads a throwaway three-node cluster inside the process
before the real node starts. It uses real sockets and files, since code compiled against stand-ins would be discarded at
the first real request.

It did not help. With it the node was away for the whole of the second window, and that window still had a p99 of about
5 ms. So the bad window belongs to the two survivors, and not to the cold node. The rehearsal only makes that state last
about 5 s longer.

A node warms on live work instead. It stores every write while it catches up, before it answers anything, and clients then
ramp up their reads to it.

## Priorities

Lowering the compilers' priority made no difference beyond the noise here. It does together with pinning, and
[is now set](replica-away.md), along with compiler flags that cured the window of the kill. Loop threads do ask for 300 µs time slices. That was kept on weak evidence: it made no
clear difference here, but on the Slice rig with busy cores one run's p99 went from 6.5–7.4 ms to 3.1–4.2 ms, and another
showed almost no change.

## Open

- Three nodes are the worst case for a kill, since each survivor takes half as many reads again and has nobody to hedge to.
- With TLS, three of six windows missed. The cause was not found. A guess to test: a new handshake makes the JVM discard the
  compiled record paths of the JDK's TLS engine, which a native engine would avoid.

## The heap in a flood

`bench big` held 1,451 MiB against a budget of 1,280 after its filling, and `bench overload` 1,676 against 1,536. The suspects were Netty's pools, direct
buffers and the C library. Native memory tracking cleared them all: anonymous memory stayed within 40 MiB, and the whole excess was the heap, at up to 740 MiB for a size of 480.

The cause was ours. The collector [ran at nice 10](replica-away.md), which leaves it a tenth of a saturated core. A young collection of 0.07 s then took up to 1.9 s,
the loop went on allocating, and ZGC grows the heap rather than stall.

Short forms on 8-core VMs, one run each. The most heap or resident memory of any node, in MiB:

| Collector | `overload`, resident | On a slower VM | `big` with 3.8 million keys, heap |
|---|---|---|---|
| Nice 10 | 1,538 | 1,312 | 728 |
| Nice 10, and `-Xmx512m` | | 1,295, with 18 allocation stalls of up to 18 ms | |
| Nice 5 | 1,289 | 1,286 | 560 |
| Nice 0 | 1,272 | | 487 |

A hard limit was rejected, though it is the only true bound. A node with many shards or large values needs more, and would die of it.

Comparing those runs' calm stretches suggested that nice 5 made loops late three times as often. That was the hosts' noise. Three nodes
that swapped priorities every 9 s under one load gave these shares of 37,700 ticks, over 1 ms and over 3.1 ms late:

| Ops/s, on two cores a node | Nice 10 | Nice 5 | Nice 0 |
|---|---|---|---|
| 60,000 | 0.43%, 0.11% | 0.38%, 0.09% | 0.40%, 0.10% |
| 130,000 | 0.79%, 0.19% | 0.77%, 0.14% | 1.07%, 0.18% |

So it is nice 5 (f6d798b), and what the heap still gains is given back after 5 s rather than 15.

## A larger heap for more shards

At 500,000 ops/s on four shards a node collected twice a second, and the collector had 7.4% of its CPU. With 960 MiB that was 3.9% (one profile each, at nice 0 and 5). In an
earlier run at nice 10 the heap grew by 200 MiB within a second, and reads stalled with it.

So the heap is now 240 MiB a shard, from 480 to 1,920. Going by cores alone would have doubled what each node of `up` touches at its start, and misjudged a container's quota. Raising the soft
maximum from inside the node, which knows its shards, would bring back the stalls of a heap that grows. So the launcher reads that one line of the configuration.

## A soft maximum below the touched heap

At 42765c5 a profile near capacity caught a shard's loop growing the heap, in stalls of 12 to 112 ms. One cure would be to collect earlier, so that pages already touched are in hand for a burst.
With `-XX:SoftMaxHeapSize=380m` under a heap of 480, three one-core nodes at 130,000 ops/s collected 28 to 39 times, against 20 to 27. But the collector's log showed no growth either way, so the
run could not show a gain, and the flag stays as it was. The cause [turned out to be](dense-cost.md#the-heap-that-grew) a large array.

# What the client costs

The aim was 600,000 ops/s from 8 client cores. To see the client alone, `bench load` ran against throwaway replicas that
answer from memory. CPU figures include the generator and its checks.

## A collapse of its own making

Offered 200,000 ops/s while its code was still cold, the first version fell to 30,000 and stayed there. A profile put 43%
of the CPU in alarms. Each of 32,768 pending operations was woken again and again to consider a hedge, and one ring of the
timer ran them all, while Netty reads only 256 KiB from a socket a turn. So replies waited, and more operations were late.

Now a ring wakes at most 256 operations, and patience grows with the latency of version requests, which measures
congestion wherever it is (4161372). The same run then worked off its backlog and held 200,000.

On four cores of an 8-core virtual machine, with three loops, it served 300,000 ops/s at 8.0 µs each and a p99 of 4.0 ms.
Offered 450,000, it served 302,000 and refused the rest. Those are single 10-second runs. Eight cores were not tried.

## Packets

Against real nodes at 60,000 ops/s, `send` took 30% of the client's CPU, `recv` 6%, and no Java method 3%. Batches are small at
that rate, so the cost of an operation falls with load: 26 µs at 40,000 ops/s, and 18 µs at 60,000.

Flushing a loop at most every 300 µs made larger batches. In two pairs of runs it saved 8% of the client's CPU and 6% of the
servers', and raised read p50 from 0.54 and 0.67 ms to 0.80 and 0.78. Saturation batches by itself, so it was left out
then. It [came back](capacity.md#packets) once each loop had its own shards.

## Large values

A large write goes to all three replicas, so on a shared link it leaves a read nowhere to hedge to. Values of 64 KiB or more
now use a second link. With one write in 500 of 2 MB, on loopback, read p99 went from 5.8 and 6.0 ms to 5.0 and 5.7, which is
within the noise. It is kept for slower links, where 2 MB takes 16 ms at 1 Gbit/s; that case has not been measured. A large
value that is *read* still shares its link with small ones.

## A second look

The aim was to halve the client and its generator, from 9 µs an operation. It was **missed**: the code below saves about a twentieth, and [fewer threads](capacity.md#client-threads-should-divide-the-shards)
a fifth. Unless it says otherwise, a figure is from an 8-core VM with three one-core nodes and `bench load`.

The cost is mostly for each turn of a loop, and not for each operation. At 6009581:

| Loops | Ops/s | Sleeps a second | The loops' µs/op |
|---|---|---|---|
| 1 | 110,000 | 5,000 | 3.6 to 4.0 |
| 2 | 160,000 | 11,000 | 4.5 to 5.4 |
| 3 | 150,000 | 18,000 | 6.8, 7.0 |

Even the time in Java grows, from 2.7 to 4.3 µs, presumably because a core that has slept comes back cold. With two loops, the kernel had 42% of a profile, and half of that was sleeping and waking others.

| Change | Why | Result |
|---|---|---|
| Values mask one run of words, and loops share no histogram (0131fef) | Checking a value read a random kilobyte of a 4 MiB table: 19% of a lone loop's profile | The loops' CPU fell by 2 to 14%, in ten pairs of runs |
| Calls are taken in batches (fa939f2) | Fetching calls from the caller's core was 6% of a profile | Within the noise: −8% to +9% in six pairs |
| Tallies without atomic updates (9e1ea66), and a key that knows its hash (8f8eabb) | 2 to 3% of a profile each | −10% and 0%, beside an older client in the same run |
| Holding acknowledgements, and a longer gap (38f399f) | Fewer turns | 20% less, but [a worse tail](transport.md#fewer-packets-under-load-a-worse-tail). Removed |

The new values are checked more strictly than the old: a header now selects one of 2^64 bodies, and not one of 2^22. The new key at first lacked an order, which a `HashMap` needs to keep colliding keys cheap (b94bfaf).

All together, against 6009581, in six alternating pairs on two VMs whose hosts were busy by then:

| Load | The loops' µs/op, before | After | Median read p99, before and after |
|---|---|---|---|
| 140,000 ops/s, uniform | 7.8 to 8.5 | 7.2 to 8.1 | 4.0, 4.1 |
| 60,000 ops/s, Zipf: the customer's load for a node | 11.8 to 15.6 | 13.3 to 15.4 | 1.8, 1.8 |

Wrong guesses:

- The profiler put a tenth of the client in `Write.record`, and as much in a histogram. Much of that was the JDK's stub for comparing arrays, whose caller it misnamed. `cstack=vm` pointed at the check.
- The collector and its small pages: the parallel collector on huge pages was no cheaper. Nor were compact headers, the compiler's default trap limits, or prefetching further ahead of allocation.

What is left in Java is flat. The codec has 9%, with its copies of values, and no other part above 4%.

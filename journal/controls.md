# Does each control earn its place?

Each control was switched off on the scenario that should show it, beside the default on the same machine. The results are with the
controls: [the scheduler](scheduler.md), [hedging](hedging.md) and [replica choice](replica-choice.md). This file is about the
measuring, which took several tries.

| Control | Shown on real nodes? |
|---|---|
| A throttle on background work | Yes. Without one, 5,000 to 93,000 reads fail in a run |
| Adapting it, against a fixed rate | Yes. 16 MiB/s did not drain a debt, and 32 MiB/s ran into the cap during a catch-up |
| The learned model, against feedback alone | Yes, in [a long copy near the cap](#with-a-crowd). In easier runs feedback alone did as well |
| Choosing replicas by latency | Yes in `pause`, where fixed order about triples the p99 |
| Hedges | Yes, [with a crowd](#with-a-crowd). One dense client had the same tail without them |
| The hedge budget | Only with uniform keys, and only in counts: 6.8% of reads hedged against 0.03% |

## The rig: half a Slice on an 8-core virtual machine

Three nodes on two cores each, 2 million keys, 60,000 operations a second, and the Slice's caps. The options are
`--nodes 3 --generator-cores 2 --threads 1 --keys 2000000 --rate 60000`. Counters and failures are sound there. Small differences in the tail are not:

- The hosts were shared. In one unchanged 30-minute run, p99 was 3 to 5 ms for 18 minutes and then mostly 1 to 2.6, and the server's CPU for an
  operation fell by a sixth with it. Another machine gave 7 to 20 ms at the same time. The noise probe often peaked at 5 to 19 ms,
  which is enough to spoil a p99 and too little to mark a window disturbed.
- The generator's two cores are 80 to 90% busy, and the disk's one interrupt takes about a fifth of one of them. Giving that core to a node
  instead didn't help (p99 6.4 to 9.2 ms). One client thread instead of two cut the client's CPU from 26 to 20 µs an operation.

So runs one after another can't rank two clients. `--versus hedging=off` gives a second client every other second of one run, and the noise
then falls on both. It understates a control that works through the nodes' caches, since both clients share them.

The nodes' controls are ranked by the share of foreground disk reads that took over 17 ms, from the nodes' own histograms. A cap does that
to thousands of reads, and a busy host hardly ever.

## With a crowd

Two controls had earned nothing. Neither tied this time.

**The learned model.** `lost` with uniform keys on [disks of 3,000 operations a second](replacing-a-node.md), at 335bef8. Earlier runs had left background work at its floors, which fitted under the cap. Here the floor for repair is the whole disk, and only the model knows to cut it.

| While copying | Feedback and model | Feedback alone |
|---|---|---|
| Clients' disk reads over 17 ms | 0.48% | 9.0% |
| Refusals by the nodes (no read failed) | 411 | 13,235 |
| Usual p99 | 7 to 13 ms | 45 to 200 ms |
| Three copies in | 127 s | 130 s |

That is one pair, and the host slowed during the second. The first minute is the cleaner comparison: at the same 2,200 to 2,300 reads a second for clients, one node had about 22 stalled reads a second against 106.
A later default run, with the cores 97% busy, stalled 5.2%. So the model stays, on evidence that is real but thin.

**The client's controls.** `pause` with `--versus`, on three one-core nodes at 8,000 ops/s, on a machine that ran other work. One run each, as p99 / p999 in ms over alternate seconds.

| Switch | With it | Default |
|---|---|---|
| `hedging=off` | 14.2 / 67 | 7.1 / 15 |
| `choice=fixed` | 12.5 / 18 | 5.7 / 11 |

The likely reason for the first is that a dense client learns of a freeze from its first few requests, while each of 256 quiet ones must find out for itself.

**One detector.** Six classes told lasting trouble from a hiccup, each with its own counters. They now share `Spell` (c5dbcc5). Two had been leaky counts and are now a run of signs with a memory.
The tests of shedding passed unchanged.

## Making `overload` overload something

| Try | What happened |
|---|---|
| Twice the steady capacity of a whole Slice | The generator saturated, and no node refused |
| Three one-core nodes, five cores for the generator | Steady capacity was 66,000. All of 132,000 was served, at a p99 of 8 to 17 ms |
| Four times that capacity | The nodes gave way, but by timeouts: see [when to refuse](overload.md) |
| Twice the most that they serve without a standing queue (chosen) | Nodes 99% busy, generator 80%. Goodput is judged against that higher figure too |
| Uniform keys and a small cache, so that the read cap binds | 28,000 refusals a second, with the generator 44% busy. The best test of the order |

The wrong guess was that twice the steady capacity is an overload. A busier node works in larger batches: its CPU for an operation fell from 76 µs at
25,000 a second to 21 µs at 132,000. The search for the most that is served also ignores the tail, so a noisy host can't mislead it as it
did the search for steady capacity, which once settled on 13,700 for nodes that served 35,500.

The harness's own counters found a bug on the way. The client reported 149 million shared reads of 8 million offered: a shared read ran to its
earliest caller's deadline, and so a hot key's callers kept joining a round that had microseconds left. a6f30e6 fixed it.

The order of shedding was first judged from samples a second apart, which can't see a first refusal. The nodes are now also polled every 40 ms.
The first full minute then failed both checks, 46 s in. A node's queue of value reads had last been full 300 ms before, so it eased off and took 334 hedges. But that queue's
bound lasts a second, and it refused again without warning. A full queue now keeps hedges shed for that second (5a72a83), and 1,604 spans of refusing in
two more runs were all in order. A queue's very first refusal can still follow a hedge closely, since it takes two steps at once. The finer check would count that as out of order.

Resident memory passed the 1,536 MiB limit on a node in two of those three runs (1,546 and 1,676 MiB). The cause was not traced.

## The CI forms' rate

87e531b halved it, and gave no reason. At the earlier 1,000 operations a second all eleven scenarios passed, once on six cores and once on
two, so it is restored.

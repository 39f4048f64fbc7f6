# Past figures

These runs are of earlier commits. [Performance](../docs/performance.md) has the method, the rigs and the current figures. Aims and verdicts are those of the time, and some of the misses have been cured since.

From [Scenarios](#scenarios) on, the load was one dense client's, at commits before clients sent datagrams, so add `--clients 1` to the commands. Unless it says otherwise, each of those figures comes from **one run**, of the
commit named. The product's code in them is that of f7c66df, which differs from b94bfaf only in the shards' Redis ports. No run reported a wrong answer.

The machines were VMs with AMD EPYC cores and one ext4 disk: 32 cores, unless a section says 8. The 8-core ones shared their hosts, and their tails are much noisier. The Slice then had a bridge between its nodes.

## A crowd of 256 clients

The baseline, 0dce02a, is the last release's product under the same benchmark. The two builds took turns, three runs each unless a section says one. [The journal](crowd-results.md) has every run, with its steal time.

### Capacity with a crowd

Side-by-side rig, alone on a 32-core VM, with cleaning running. Each rate held for **only 30 s**, and no request failed in a hold.

```sh
bin/steadytail bench capacity --form short --cores 0-30 --rate 140000 --hold 30 --within 130
```

| Commit | ops/s, by run | A server core | Tail | CPU µs/op, server + client | Generator busy |
|---|---|---|---|---|---|
| fcdbe5f | 197,000, 240,000, 225,000 | 16,400 to 20,000 | 3.4 / 6.5 | 44 to 50 + 56 to 64 | 67%, **71%**, **70%** |
| The baseline | 96,000, 83,000, 109,000 | 6,900 to 9,100 | 4.4 / 9.2 | 95 to 111 + 102 to 117 | 51 to 59% |

That is **2.1 to 2.9 times** the baseline. The aim of 20,000 ops/s a server core is **missed**: the median is 18,700. The two higher runs also fail the rule that the generator stays under 70% busy.

### Scenarios with a crowd

Slice rig, alone on a 32-core VM, at half the short form's length. No window was disturbed.

```sh
bin/steadytail bench pause --form short --time-scale 0.5 --cores 0-30
```

| Commit | Windows met, of 7 a run | Tail, by run | CPU µs/op, server + client | Failed |
|---|---|---|---|---|
| a782a6e | 1, 4, 5 | **16.4 / 26.1**, **10.3** / 18.4, **5.8** / 12.3 | 81 to 85 + 86 to 90 | none |
| The baseline | 0, 0, 0 | 70 / 156, 84 / 221, 40 / 70 | 93 to 94 + 96 to 97 | 23 reads and 2,160 writes, in one run |

The objective is **missed** in every run, with the nodes' cores over 80% busy. So is the generator's rule: it was 70 to 73% busy, and 78 to 80% for the baseline.

`storm` and `rolling` have run with a crowd only on a quarter of a Slice, at half its load a core. These are one run each of a782a6e, on 8-core VMs. Both **missed**, as did the baseline.

```sh
bin/steadytail bench NAME --form short --cores 0-7 --nodes 3 --cores-per-node 1 --generator-cores 4 --keys 1000000 --rate 15000 --warm-up 30
```

| Scenario | Windows met | Tail | The baseline's tail | Its own conditions |
|---|---|---|---|---|
| `storm` | 1 of 17 | 29 / 47 | 68 / 111 | No failed request. Votes in **31 s**, whole in 72 s, moved **1.6x** what it missed |
| `rolling` | 0 of 32 | 54 / 81 | 163 / 309 | No failed request. It took twice as long as the baseline's |

At the full load a core, 30,000 ops/s, such nodes are saturated and requests fail during restarts.

### One client's CPU

Net µs an operation, as the median of three runs on 8-core VMs: the baseline's, then fcdbe5f's. Runs of one build differ by a third or more at 500 ops/s.

```sh
bin/steadytail bench client --cores 0-7 --cores-per-node 1 --generator-cores 5 --seconds 10 --warm-up 10   # and with --tls
```

| Calls | 5,000 ops/s | 500 ops/s | 5,000 with TLS | 500 with TLS |
|---|---|---|---|---|
| Asynchronous | 93, 88 | 247, 194 | 109, 106 | 347, 283 |
| Blocking, platform threads | 124, 142 | 232, 233 | 155, 154 | 426, 411 |
| Blocking, virtual threads | 122, 133 | 288, 333 | 124, 145 | 519, 445 |

The aim of half the baseline's CPU is **missed** in every case, and some blocking calls cost more than before.

The dense client may lose at most 5%. At a782a6e, an operation costs the servers 26 to 30 µs and the client 20 to 21, against the baseline's 30 to 39 and 17 to 20.
The sum is 3 to 15% lower, so the aim holds for it, but the client's own part is 3 to 15% **higher**. On an 8-core VM:

```sh
bin/steadytail bench capacity --form short --no-search --trials 1 --hold 10 --warm-up 60 --keys 100000 --set cache=256MiB \
  --cores 0-7 --cores-per-node 1 --generator-cores 5 --clients 1 --threads 2 --rate 70000
```

## Scenarios

Slice rig, default settings and full length: `bin/steadytail bench NAME`, on Linux 7.3. The VM's other cores built and tested meanwhile.
Commits marked † ran on a **quicker host**, whose disk read in 0.06 to 0.1 ms, so their lower tails are largely the machine's.
*Without* is a short form on half a Slice with the [control](#controls) switched off.

| Scenario | Commit | Tail, undisturbed | Tail, all | Windows met, of all | Its own conditions | Verdict | Without |
|---|---|---|---|---|---|---|---|
| [`steady`](charts/steady.svg), 30 minutes | 1fdb22e | 3.0 / 10.8 | same | 181 of 181 | Debt level, disk 1.88x live data, written 1.70x ingested, 1,297 MiB | held | |
| [`steady --uniform-writes`](charts/steady-uniform-writes.svg), 30 minutes | 2a4c2d2 † | 1.5 / 5.7 | same | 181 of 181 | Debt level, disk 1.86x live data, written 1.96x ingested, 1,290 MiB | held | |
| [`debt`](charts/debt.svg) | 7a4334a | 3.3 / 5.6 | same | 45 of 45 | 19 GiB of debt and 336 runs a node; p99 2.3 ms early and 1.9 late; drained in 114 s | held | No throttle: 32,564 failed reads |
| [`storm`](charts/storm.svg), 10 minutes down | 7a4334a | 4.1 / 17.8 | same | 72 of 72 | Votes in 11 s, whole in 63 s, moved 0.92x what it missed | held | No throttle: 5,387 failed reads |
| [`lost`](charts/lost.svg) | 3218eb9 | 4.0 / 9.7 | same | 20 of 20 | Three copies in 122 s, copied 1.01x | held | |
| [`grow`](charts/grow.svg) | 077c9e5 | 3.9 / 12.7 | 3.9 / 13.3 | 39 of 39 | Joined in 249 s and left in 86, moving 1.01x and 1.03x the least | held | |
| [`pause`](charts/pause.svg) | 3218eb9 | 3.5 / 5.7 | same | 33 of 33 | No failed read | held | Fixed order: 22.5 / 68 |
| [`brownout`](charts/brownout.svg) | b94bfaf † | 2.1 / 4.4 | same | 26 of 26 | One disk: no failed read. All: hedges 0.12%, 1.08 value requests a read, 100,006 good reads/s against 100,018 unhedged | held; goodput is judged to 1% | No hedge budget, uniform keys: 6.8% hedges |
| [`rolling`](charts/rolling.svg) | b94bfaf † | 3.2 / 5.5 | same | 28 of 28 | No failed request | held | |
| [`hotkey`](charts/hotkey.svg) | b94bfaf † | 2.2 / 3.7 | same | 31 of 31 | The hot key itself 2.1 / 3.1 | held | |
| [`big`](charts/big.svg), on its own rig | b59ebbd † | 1.4 / 3.5 | same | 31 of 31 | One disk read a value; data 4.2x memory; 1,226 MiB of 1,280 | held | |
| `overload`, on [its own rig](#overload) | b94bfaf | 2.5 / 5.4 | same | 8 of 8 | Shed in order; goodput above capacity | held | |

The short forms (`--form short`) ran three times each at b94bfaf. That host had grown busy by then, and at times withheld over a core from the VM. Each cell is the worst of the three.

| Scenario | Tail, undisturbed | Tail, all | Windows met, of all | Its own conditions | Verdict |
|---|---|---|---|---|---|
| `storm` | 4.3 / 14.4 | same | 36 of 36 | Votes in 13 s, whole in 28 s | held |
| `lost` | **12.5** / 19.5 | same | 50 of 56 | Three copies in 149 s | **missed** in two runs; the third had 4.7 / 9.6 |
| `pause` | 3.8 / 8.6 | same | 39 of 39 | No failed read | held |
| `brownout` | 4.9 / 9.4 | same | 36 of 36 | Hedges 0.13%, 1.09 value requests a read, goodput within 0.06% of no hedging | held |

While `lost` copies, half of the partitions have nobody to hedge to, and the six nodes' one disk serves 22,000 reads a second. In the first run that disk's mean read went from 0.2 ms to 1.0 at the same rate, with tests running
on the other cores, and five windows missed. In the second, one survivor's loops stalled for some 25 ms, and one window had 6.0 / 17.9. That stall was not traced. Three runs at earlier commits, on another host, held at 4.1 / 11.3.

The aim of 2 / 5 ms in every window is **missed**, except by `big`. Calm windows have a p99 of 1.3 to 1.7 on the quicker host, and 1.8 to 3.0 on the other, where most of it is spent waiting for the virtual disk. Under background work the
worst p99 is 1.3 to 2 times the calm one, against an aim of 1.5. [The journal](replica-away.md) has what it took to hold the tail while a replica is away.

![Read tails, background work, debt and hedges while a node is killed and catches up](charts/storm.svg)

### With uniform keys

`--distribution uniform` takes a node's disk to 5,500 to 7,000 of its 10,000 reads a second. Short forms:

| Scenario | Commit | Result |
|---|---|---|
| `brownout` | ad6314b | Held, at 4.5 / 10.9, with no failed read while one disk was cut. On half a Slice (86686ba) none failed either |

On half a Slice, at 36,000 ops/s from one client (`--nodes 3 --generator-cores 2 --threads 1 --clients 1 --keys 2000000 --rate 36000`), on an 8-core VM. Its host was so
noisy that the read objective was **missed** even before any fault, so only the failed reads count:

| Scenario | Commit | Failed reads, each run | Also |
|---|---|---|---|
| `rolling` | 38eca54 | 0, 0 | A step takes about 45 s, most of it to fill the cache |
| `pause` | ee5bd17 | 0 | Whole 19 s after the black hole |
| `storm` | ee5bd17 | 0 | Votes after 15 s, whole after 70 s |

These three have not run on a whole Slice with uniform keys since [the cache is refilled and repair gives way](cold-cache.md). With a node away the other
disks must be able to carry its reads: faster traffic needs a larger cache or a faster disk.

### On half a Slice

An 8-core VM holds half the rig: `--nodes 3 --generator-cores 2 --threads 1 --keys 2000000 --rate 60000`. These hosts were shared, and the calm p99 of one build
ranged from 1 to over 10 ms between machines and minutes. Two scenarios whose rows above are older ran there again, at full length:

| Scenario | Commit | Tail, undisturbed | Windows met | Its own conditions | Verdict |
|---|---|---|---|---|---|
| `debt` | 831fb9a | 3.5 / 15.7 | 42 of 42 | p99 2.1 ms early and late; drained in 87 s | held |
| `debt` | b94bfaf | **5.2** / 11.0 | 42 of 43 | 2.2 ms early and 2.1 late; drained in 94 s | **missed** in the first window, before any debt |
| `steady` | b94bfaf | **7.4 / 20.5** | 167 of 181 | Debt level, disk 1.84x live data, written 1.71x ingested | **missed**, in spells when the median rose too |

The likely cause is the host: that VM spent a third more CPU on an operation in those spells than when it was quiet. It was not traced further.

### Overload

`overload` has its own rig, of three one-core nodes, since no generator on the same machine can swamp a Slice. It finds the most that they serve without a standing queue,
which is several times their steady capacity, and offers twice that for a minute. These runs, on 8-core VMs, held everything. The first four are of 7a4334a.

```sh
bin/steadytail bench overload --generator-cores 5 --threads 4
bin/steadytail bench overload --generator-cores 5 --threads 4 --distribution uniform --set cache=32MiB --keys 1000000 --rate 15000
```

| Bound by | Served / offered / goodput, ops/s | 40 ms spans of refusing that were out of order | Tail, before and from 10 s after | Memory, MiB |
|---|---|---|---|---|
| [CPU](charts/half-slice/overload.svg) | 228,000 / 456,000 / 385,000 | 0 of 753 | 2.6 / 4.5 | 1,280 |
| CPU | 279,000 / 558,000 / 430,000 | 0 of 693 | 1.8 / 3.6 | 1,282 |
| CPU | 279,000 / 558,000 / 421,000 | 0 of 758 | 1.8 / 4.2 | 1,281 |
| [The disk's cap](charts/half-slice/overload-disk.svg) | 39,000 / 79,000 / 45,000 | 0 of 837 | 2.6 / 5.1 | 747 |
| CPU, at b94bfaf on a slower host | 196,000 / 391,000 / 338,000 | 0 of 720 | 2.5 / 5.4 | 1,300 |
| The disk's cap, at 831fb9a | 39,000 / 79,000 / 45,000 | 0 of 849 | 1.7 / 9.4 | 741 |

Goodput passes the first figure because batches grow with the queue, and writes are refused first.

In a flood of writes (`--threads 2 --keys 1000000 --distribution uniform --write-share 0.8 --rate 10000 --capacity 40000`, 3ab2a95), eight runs kept the order of shedding and
a goodput of 86 to 102%. Four of them **missed** the read objective outside the flood, with a p99 of 5.1 to 7.7. Over six minutes of such a flood (831fb9a), the nodes refuse what cleaning
can't follow, and the folder levels at 2.25 times its data. [The journal](overload.md) has the method.

### Controls

Short forms on half a Slice, one run each, at commits from 337e534 to e9c65a6. [The journal](controls.md) has the method and every figure. *Stalled* is the share of foreground disk reads over 17 ms, which the hosts' noise hardly moves.

| Switch | Scenario | With it | Default |
|---|---|---|---|
| `--set background=unthrottled` | `debt` | 32,564 failed reads; 1.9% stalled | none; none |
| | `storm`, Zipf | 5,387 failed reads; 1.7% stalled; whole in 15 s | none; 0.01%; 22 s |
| | `storm --uniform-writes` | 92,690 failed reads; 4.6% stalled; whole in 32 s | none; 0.01%; 66 s |
| `--set background=16MiB` | `debt` | Not drained after 240 s | 39 s |
| `--set background=32MiB` | `storm --uniform-writes` | 2.0% stalled | 0.01% |
| `--set background=feedback` | `debt`, `storm --uniform-writes` | **No worse:** at most 0.02% stalled, the same times | at most 0.01% |
| `--choice fixed` | `pause` | 22.5 / 68 | 7.9 / 20 |
| `--hedging off` | `pause` | **No worse:** 6.9 / 24 | 7.9 / 20 |
| `--hedging unbudgeted` | `brownout`, uniform keys | 6.8% hedges, 1.11 value requests a read, no goodput lost | 0.03%, 1.04 |

The scheduler's device model (nine more pairs of runs, with uniform keys) and hedges earn nothing measurable on real nodes; their evidence is from models. `--versus hedging=off` compares two clients in alternate seconds of one run.

### Gateway, lookups and the nodes' Redis ports

Slice rig, with a tenth of the keys read in lookups of 30. The gateway has 6 cores of its own. Cells are the worst window's p99 / p999, the worst p99 of a lookup, and windows met. No read failed.

| Client | Form | `steady` | `pause` | `storm` |
|---|---|---|---|---|
| Gateway, on the quicker host (6009581) | full | not run | [2.9 / 4.0; 4.0](charts/gateway-pause.svg); 33 of 33 | [3.0 / 8.0; 4.0](charts/gateway-storm.svg); 71 of 71 |
| Gateway, on that host once it was busy (b94bfaf) | short | **7.0** / 10.9; 9.0; 18 of 19 | not run | not run |
| Gateway, on the slower host (4a66b16) | short | **5.1** / 9.2; 7.2; 18 of 19 | **7.0** / 19.5; **12.4**; 9 of 13 | **7.6** / 17.3; **11.3**; 7 of 12 |
| Java, on the slower host (a693e70) | short | not run | 4.5 / 9.7; 8.8; 13 of 13 | not run |

```sh
bin/steadytail bench NAME --lookup-share 0.1
bin/steadytail bench NAME --lookup-share 0.1 --warm-up 30 --via gateway --gateway-cores 6 --generator-cores 4 --threads 3 \
  --connections 480 --pipeline 4 --write-connections 144
```

A gateway meets the objective on a quiet machine with a quick disk, and **misses** it with less than that. In the second row's one miss the host was withholding up to 1.5 cores, and the other windows had at most 3.8 / 7.4.
Redis replies leave in order, so a read waits for the disk reads ahead of it on its connection, and more reads go to a disk while a node is away.
Deeper pipelines on fewer connections are worse, and without pipelines its cores and the generator's can't keep up. [The journal](gateway.md) has those runs.

A plain Redis client on the nodes' own ports gives up the tail. The nodes coordinate on their own cores, which then have no slack at this load (94 µs an operation, against about 60), and whatever it sent to a frozen or dead node fails.
On the Slice (b94bfaf, `--form short --time-scale 0.5 --via redis --threads 3 --connections 48 --write-connections 12`), `steady` had 39 / 98, and `pause` failed 18,432 reads. On a quarter Slice, `storm` failed 2,751.

What TLS costs is in [security](../docs/security.md).

## Capacity

Side-by-side rig, alone on a 32-core EPYC VM (Linux 6.18). The stores took turns. Steadytail stepped down from 600,000 ops/s until a rate held for what was left of 370 s, which is a little **short of five minutes**.
No answer was wrong, no request failed in a hold, and no window of a hold was disturbed.

```sh
rig="bin/steadytail bench capacity --form short --time-scale 0.66 --cores 0-19"
$rig --via cassandra --rate 22000 --within 140
$rig --no-search --threads 4 --hold 300 --within 370 --rate 600000
```

| Store | Round | ops/s | Held for | Tail | Write p99 | CPU µs/op, server + client | Missed first |
|---|---|---|---|---|---|---|---|
| Steadytail f7c66df | 1 | 508,000 | 280 s | 3.4 / 16.6 | 7.7 | 16.6 + 7.2 | 600,000: 5.4 / 21.5; 552,000: p999 22.8 |
| | 2 | 552,000 | 270 s | 3.1 / 16.5 | 6.4 | 15.6 + 6.8 | 600,000: p999 28 |
| | 3 | 508,000 | 290 s, **then missed** | 3.2 / **24.6** | 6.3 | 16.6 + 7.3 | 600,000: 8.5 / 21; 552,000: p999 24 |
| Cassandra 5.0.9 | 1 | 23,800 | 40 s | 3.7 / 6.2 | 7.2 | 392 + 61 | 27,000: p99 6.9 |
| | 2 | 25,400 | 40 s | 3.4 / 5.8 | 7.2 | 368 + 58 | 29,000: p99 7.2 |
| | 3 | 25,400 | 40 s | 4.1 / 6.9 | 7.6 | 376 + 57 | 29,000: p99 5.3 |

- That is 42,000 to 46,000 ops/s a server core, with cleaning running. The aim of 50,000 is **missed**. Rare stalls set the limit, through p999. They were not traced. On a third such VM, 508,000 [held in only one short run of three](capacity.md#stalls-near-the-limit), and another of them failed requests.
- It is **21 and 22 times Cassandra** in the first two rounds, for 19 times less CPU an operation, clients included. The third round had no time left for a lower rate; its 290 s were at 20 times.
  Cassandra is judged on reads alone, between flushes, with no compaction running. An earlier trial on another VM reached 35,000; against that the ratio is 15.
  [Its tuning](cassandra-tuning.md) is in `bench/cassandra/node`, and `bench compare` alternates the two stores.

An earlier commit took turns with the baseline on another such VM, each with six client threads. It held **2.1 to 2.7 times** as much, or 2.0 against the 286,000 at which only the baseline's debt missed.

```sh
$rig --no-search --threads 6 --hold 300 --within 280 --rate 572000 --events kill,repair,compaction
$rig --no-search --threads 6 --trials 4 --rate 286000   # eb6d91f, whose steps are 15% apart
```

| Commit | Round | ops/s | Held for | Tail | Write p99 | CPU µs/op, server + client | Missed first |
|---|---|---|---|---|---|---|---|
| 99f1d7c | 1 | 540,000 | 150 s | 4.1 / 10.4 | 8.5 | 18.3 + 9.5 | |
| | 2 | 572,000 | 210 s | 4.1 / 13.3 | 8.8 | 17.4 + 8.8 | |
| | 3 | 558,000 | 260 s | 4.2 / 7.0 | 9.2 | 18.1 + 9.1 | 606,000: read p99 5.4 |
| The baseline, eb6d91f | 1 | 260,000 | 40 s | 2.4 / 5.5 | 9.8 | 32.8 + 17.5 | 306,000: read p99 22 |
| | 2 | 260,000 | 40 s | 2.7 / 5.8 | 7.4 | 32.2 + 17.6 | |
| | 3 | 207,000 | 40 s | 1.8 / 4.4 | 7.4 | 38.2 + 20.6 | 286,000 and 243,000: debt grew |

Keep the generator off the core that takes the disk's interrupts (`/proc/interrupts`), which is the last one on these VMs.

### By cores a node

Uniform keys, at 04473de, alone on a 32-core EPYC VM. Holds of 20 s, steps of 10%, **one run each**. Up to 4 cores the first rate tried held, so those are lower bounds. No answer was wrong.

| Cores | ops/s | A server core | Against 1 core | Tail | CPU µs/op, server + client |
|---|---|---|---|---|---|
| 1 | 165,000 | 55,000 | | 4.2 / 6.8 | 17 + 8.6 |
| 2 | 300,000 | 50,000 | −9% | 4.3 / 6.4 | 19 + 9.5 |
| 4 | 560,000 | 46,700 | −15% | 3.4 / 5.3 | 19 + 6.8 |
| 8 | 567,000 | 23,600 | **−57%** | 3.7 / 6.4 (its last 10 s) | 24 + 9.7 |

```sh
rig="bin/steadytail bench capacity --form short --no-search --hold 20 --step 0.9 --within 60 --distribution uniform"
$rig --cores 0-19 --cores-per-node 1 --threads 2 --keys 500000 --rate 165000
$rig --cores 0-19 --cores-per-node 2 --threads 4 --keys 1000000 --rate 300000
$rig --cores 0-19 --threads 4 --rate 560000
$rig --cores 0-30 --cores-per-node 8 --generator-cores 7 --threads 8 --rate 630000
```

The target, within 25% of one core, holds at 2 and 4 cores. It is **missed at 8**, where the cluster serves no more than with 4. At 630,000 ops/s the read p99 was 17 ms, with the generator's
seven cores 83% busy and the nodes' 64%. One machine can't show the 990,000 that the target asks: that would take about nine cores of generator. These VMs' cores also slow each other, by 36 to 41% when all are busy.

Give the client as many threads as a node has shards, or a number that divides them. With 4 cores, four threads make half the packets of six.
[The journal](capacity.md#why-eight-cores-serve-no-more-than-four) has the breakdown, and three runs of most sizes at an earlier commit.

### Through the Redis protocol

Side-by-side rig, alone on a 32-core VM, at f7c66df, with every key written three times so that cleaning runs. Three clients took turns on one cluster, for six runs of 20 s each. A client's rate rose by a tenth
after a run that held, and fell after a miss. Such short runs don't show that debt stays level. No answer was wrong.

| Client | Highest ops/s held | Share of Java's | Tail there | Server + client µs | Every run, in thousands; misses in brackets |
|---|---|---|---|---|---|
| Java | 616,000 | | 3.5 / 5.3 | 15 + 6 | 560, (616), 560, 616, (678), 616 |
| Nodes' ports, `MGET`s of 30 | 315,000 | 0.51 | lookups 9.1 | 34 + 5 | 260, (286), 260, 286, 315, (346) |
| [Shards' ports](../docs/reference/redis-port.md#a-port-for-each-shard), pipelined | 253,000 | **0.41** | 4.6 / 7.6 | 41 + 9 | 230, (253), 230, 253, (278), 253 |

```sh
load="bin/steadytail bench load --threads 4 --warmup 12 --seconds 20"     # shards = 4, shard-port-step = 2
nodes=127.0.0.1:7400,127.0.0.1:7420,127.0.0.1:7440
$load --seeds $nodes --rate 616000
$load --seeds $nodes --via redis --write-connections 12 --lookup-share 1 --rate 315000
$load --seeds 127.0.0.1:7402 --via cluster --write-connections 12 --flush-micros 400 --rate 253000
```

`MGET` reached the target of half in one run, and is within the noise of it: the rates that never missed are 260,000 and 560,000, a share of 0.46. Pipelines **miss** it. Their client sends every 0.4 ms, and that wait is
counted. In its miss at 253,000, 5,701 writes failed, for a reason that was not traced.

The other ways in were last measured at 611269f, on a VM where the Java client held 520,000 ops/s, the only rate tried. The rate stepped down until one held for 30 s.

| Client | ops/s | Share of Java's, at most | Tail | Server + client µs | Next rate up |
|---|---|---|---|---|---|
| Nodes' ports, pipelined, writes on connections of their own | 141,000 | **0.27** | 3.8 / 6.0 | 64 + 11 | 157,000: p99 5.8 |
| Nodes' ports, unpipelined | 119,000 | 0.23 | 4.2 / 7.2 | 90 + 28 | 140,000: p99 6.1 |
| A gateway on 8 more cores | 275,000 | 0.53 | 3.9 / 6.6 | 34 + 33 | 323,000: p99 5.6 |

```sh
rig="bin/steadytail bench capacity --form short --time-scale 0.5 --no-search --cores 0-29"
$rig --via redis --threads 4 --write-connections 12 --rate 215000 --step 0.9
$rig --via redis --threads 6 --connections 384 --pipeline 1 --rate 140000 --step 0.85
$rig --via gateway --gateway-cores 8 --threads 4 --connections 48 --write-connections 16 --rate 380000 --step 0.85
```

On a node's own port a pipelined read waits for every loop of the node, so it has a lookup's tail under a read's limit. Reads that share a connection with writes have the tail of a durable write: on a smaller rig (05d9090)
that halved the pipelined rate again. No Redis client can hedge round the loop that it talks to, so on a VM that is short of its host's CPU [these rates don't hold](redis-capacity.md#a-search-on-a-starved-machine).

## Under background work, beside Cassandra

Side-by-side rig, three runs each, on two quiet VMs of the same kind, so not in turn. Steadytail (99f1d7c) ran at 60% of each of its capacities above, straight after its hold. Cassandra ran at about half of its own,
tuned for failures, and without jemalloc, which its VM lacked. All windows count, disturbed or not. No answer was wrong.

| Event | Steadytail at 324,000 to 343,000 ops/s | Windows met | Cassandra at 12,000 ops/s | Windows met |
|---|---|---|---|---|
| A node is killed, and started 20 s later | 3.3 to 3.9 / 5.7 to 11.7; no failed read; votes in 10 to 13 s, whole in 25 to 26 | 18 of 18 | 15 to 23 / 36 to 46; 18 to 44 reads failed | 19 of 33 |
| Repair: a rebuild from an empty disk, or a full repair | **10 to 17 / 27 to 48**; no failed read; whole in 60 to 70 s | **22 of 26** | 27 to 57 / 43 to 97; 18 s | 1 of 10 |
| Compaction: 20 s of debt released, or a major compaction | 2.5 to 2.9 / 4.4 to 4.7 | 18 of 18 | 5.2 to 7.7 / 8.6 to 12.1; 63 s | 21 of 24 |

```sh
bin/steadytail bench side-by-side --via cassandra --form short --time-scale 0.66 --cores 0-19 --rate 12000 --events compaction,kill,repair \
  --set phi=5 --set snitch=true --set write_threads=128 --set request_threads=160 --speculative-retry 'MIN(99p,3ms)'
```

A node down and catching up holds at 60% of capacity. In one compaction a window had write p99 20.1. The rebuild's misses were [the rig's](replica-away.md#the-rebuild-that-missed), which was deleting
the lost folder on the survivors' disk. With the folder set aside, two rebuilds at 420,000 ops/s had 2.4 / 5.4 and 2.2 / 3.5, and took 33 and 40 s (2a4c2d2, on the quicker host,
`bench side-by-side --form short --threads 6 --cores 0-19 --rate 420000 --events repair,repair`).
Cassandra's compaction misses only in its first window, in which the rig also starts three `nodetool` JVMs on the generator's cores, so that miss may be the rig's.

## Other traffic

An 8-core VM: three one-shard nodes on two cores each, with 256 MiB caches, and the generator on the last two. Read p99 / p999 in ms of the worst of three
10-second windows, one run each, commits 039855d to cfc1838 (‡ 93f8635). No answer was wrong, and no measured request failed. The Redis column is 24 pipelined connections that also
carry the writes; † has 12 more for the writes alone, and § is one or two windows on a quiet 32-core VM at 611269f. The command is `bin/steadytail bench load --seeds ... --preload --threads 2 --warmup 20` with:

| Traffic | Options | Java client | Redis protocol |
|---|---|---|---|
| 16 B values | `--keys 200000 --rate 20000 --value-bytes 16` | 1.4 / 2.6 | 2.9 / 4.9 § |
| 16 KiB | `--keys 20000 --rate 5000 --value-bytes 16384` | 1.3 / 2.5 | 2.7 / 6.9 |
| 256 KiB | `--keys 2000 --rate 400 --value-bytes 262144` | 3.9 / 6.1 | **6.9** / 15.0 |
| 4 MiB ‡ | `--keys 200 --rate 25 --value-bytes 4194304` | 34 / 42 | 59 / 81 |
| 1 KiB, and one in 2,000 of 4 MiB | `--keys 200000 --rate 10000 --value-bytes 1024:1999,4194304:1` | 1.5 / 3.9 | **11.3 / 87**; on 96 unpipelined connections ‡ 2.4 / 6.6 |
| 90% missing keys | `--keys 200000 --rate 20000 --missing-share 0.9` | 1.2 / 3.2 | 2.9 / 4.9 § |
| 80% writes, all expiring | `--keys 1000000 --rate 15000 --write-share 0.8 --expiring-share 1 --ttl-millis 15000 --distribution uniform --value-bytes 256` | 2.8 / 4.7 | **12.5 / 39** † |
| 70% deletes | `--keys 600000 --rate 20000 --write-share 0.7 --delete-share 1 --uniform-writes --value-bytes 256` | 2.1 / 4.0 | **9.7 / 23**; 4.7 / 10.0 † |
| Uniform reads from disk (16 MiB caches) | `--keys 1000000 --rate 20000 --distribution uniform` | 2.1 / 4.5 | **5.5** / 15.1 † |
| 10,000 connections | `--keys 200000 --rate 20000 --connections 10000 --pipeline 1` | | 2.2 / 6.0 § |

The Java client meets the objective in every row but that of 4 MiB values alone, which take about 20 ms each. The Redis protocol misses it where a reply waits behind
a large value, a write or a disk read on its connection. On the 8-core VMs it missed in the § rows too, with a p99 of 5 to 19 ms, and twice over 40 with 10,000 connections.

With 20 million keys a node and 32 B values (‡, no caps, no load), the index takes 1.23 GB and the node 2.1 GiB. After `kill -9` it opens its folder in 21 s, serves after 35 s, and is whole after 71 s. From an empty disk
it is whole in 161 s, or 266 on a noisier VM (6b7397c). [The journal](small-values.md) has the method.

## Capacity of 0.2.0 and 0.3.0

On the Side-by-side rig, in turn with release 0.1.0 (42765c5). To run that under this benchmark, build 0dce02a. No rate above the highest shown was tried. The first dense run **missed** 960,000, with a p99 of 5.1 in its fifth window.

| Load | Build | ops/s | Held for | Tail | CPU µs/op, server + client |
|---|---|---|---|---|---|
| Crowd | 11936da | **280,000** in all three | only 30 s | 2.8 / 6.6, 4.4 / 10.4, 4.9 / 9.5 | 38 + 42 |
| | 0.1.0 | 83,000, 110,000, 83,000 | 30 s | 2.5 / 4.3, 4.6 / 11.2, 3.5 / 7.3 | 91 to 109 + 100 to 116 |
| Dense | 2fe1da8 | 883,000, **960,000, 960,000** | 250, 310, 300 s | 3.4 / 5.5, 4.8 / 9.9, 3.9 / 17.8 | 9.6 + 7.6 |
| | 0.1.0 | 600,000, 552,000, 600,000 | 20 to 30 s | 4.0 / 6.0, 4.6 / 6.9, 4.1 / 6.1 | 18 to 20 + 10 |

```sh
rig="bin/steadytail bench capacity --form short --no-search --cores 0-30"
$rig --rate 280000 --step 0.87 --hold 30 --within 100
$rig --generator-cores 16 --clients 1 --threads 8 --warm-up 25 --rate 960000 --hold 300 --within 310
```

| Against | Ratio | Caveat |
|---|---|---|
| 0.1.0, crowd | 2.5 to 3.4 | In turn. Its generator lacks the 250 µs turns, which save the nodes [about 5%](crowd-slice.md#the-rig) |
| 0.1.0, dense | 1.5 to 1.7 | In turn, but its holds were a tenth as long |
| eb6d91f, an earlier baseline, dense: 260,000 at best | 3.4 to 3.7 | **Not in turn:** another VM of this kind, with 8 generator cores |
| Cassandra 5.0.9, [tuned](cassandra-tuning.md), dense: 35,000 at best, usually 25,000 | 25 to 27 | **Not in turn,** likewise. It was judged on reads alone, with no compaction running |
| Valkey 9.1.0 | **Not shown** | Its [runs here](capacity.md#the-last-runs-on-a-quiet-machine) were cut off, and [small VMs](valkey.md) gave no capacity. It spends about half of our CPU on a Redis command, reading one copy and syncing one disk |

The figures above are of release 0.2.0. In 0.3.0 a write takes one more round trip and one more sync, and repair lists every change. In turn, three runs each, and no failed request:

| Load | Build | CPU µs/op, server | Client | Read p99 | Write p99 |
|---|---|---|---|---|---|
| Crowd, 220,000 ops/s | 0.2.0 | 44.3, 43.9, 43.5 | 48.6, 47.9, 48.2 | 4.0, 2.6, 2.4 | 9.6, 7.6, 7.8 |
| | d4e9afa | 48.9, 50.1, 49.9 | 53.0, 54.7, 55.3 | 4.7, **5.3, 7.8** | 14.4, 15.2, 20.0 |
| Dense, 600,000 ops/s | 0.2.0 | 12.2, 11.8, 12.4 | 10.3, 9.7, 10.1 | 2.4, 2.0, 2.5 | 8.3, 7.6, 8.3 |
| | d4e9afa | 15.7, 14.5, 14.4 | 12.3, 11.6, 11.8 | 4.1, 3.1, 3.0 | 14.6, 13.6, 12.4 |

The commands are those above, with `--keys 300000 --rate RATE --warm-up 15 --hold 20 --trials 1 --within 45`. So with the crowd 0.3.0 **misses** the objective at 220,000 in two runs of three. Its highest rates have not been measured.

## Before the last runs of 0.4.0

The manual gave these until [the release's own runs](figures-of-0.4.0.md) replaced them. The builds fd2d419c, 6697e5e1 and f81f4038 lie between 0.3.0 and 0.4.0.

### The crowd in short holds

On the Side-by-side rig with the crowd, in turn with release 0.3.0, whose generator was given the same pinned threads. Holds lasted only 20 to 30 s, and the host withheld more CPU in 0.3.0's runs. CPU is that of the higher rates, which missed. 0.3.0 began at `--rate 216000`.

| Build | ops/s held | For each server core | CPU µs/op, server + client |
|---|---|---|---|
| fd2d419c | **248,000,** 284,000, 284,000 | **20,600,** 23,700, 23,700 | 33 to 35 + 40 to 42 |
| 0.3.0 | 163,000, 188,000, 163,000 | 13,600, 15,700, 13,600 | 49 to 57 + 55 to 61 |

```sh
rig="bin/steadytail bench capacity --form short --no-search --cores 0-30"
$rig --keys 500000 --warm-up 15 --hold 20 --within 95 --rate 327000 --step 0.87
```

The target of 32,000 a core is **missed.** A dense client, Cassandra and Valkey were last measured [with earlier releases](#capacity-of-020-and-030).

### During failures

On the Slice, with the crowd. `pause` freezes a node and cuts it off. `lost` destroys one and rebuilds its copies. `rolling` restarts each in turn.

| Scenario | Build | Windows met | Tail | Failed requests |
|---|---|---|---|---|
| `pause` | b32af83 | 12 of 12 | 4.1 / 8.1, 3.0 / 6.9, 2.7 / 5.5 | none |
| | 0.1.0 | 0 of 12 | 28 / 51, 30 / 76, 22 / 41 | |
| `lost`: three copies again in 49 to 52 s | 6697e5e1 | 23 of 23 | 3.8 / 10, 4.2 / 14, 4.3 / 16 | none |
| In turn with it: 51 to 53 s | 0.3.0 | 13 of 24 | 160 / 239, 41 / 125, 253 / 338 | none |
| `rolling` | f81f4038 | 27 of 27 | 4.3 / 10 | none |
| `conditional` | 11936da | **1 of 19** | **481 / 664, 247 / 381, 151 / 258** | **2,035, 925**, 0 |

Part of the gain in `pause` is the rig's, since 0.1.0's had a costlier network. `conditional` starts only once the filling's dropped writes are repaired, so it can't be compared with earlier runs.

`conditional` adds 2,000 increments a second from 256 more clients, kills and restarts a node, and then has them all increment one key. Nodes and generator are then nearly full, and it **misses** its aims.
An increment's p99 was 21 to 28 ms in calm and 46 to 67 with the failure, against 20. One key took 11,000, 8,700 and 3,600 a second, against 5,000. Every increment counted once.

```sh
bin/steadytail bench pause --form short --time-scale 0.3 --cores 0-30
bin/steadytail bench lost --form short --time-scale 0.5 --cores 0-30 --keys 2000000
bin/steadytail bench rolling --form short --time-scale 0.3 --cores 0-30 --keys 500000
bin/steadytail bench conditional --form short --time-scale 0.5 --cores 0-30 --keys 1500000
```

At f81f4038, `pause` and `storm` [missed the objective](hot-loops.md#the-result), in one run on a host that withheld cores. So did `lost` there, twice. The other scenarios have run with a crowd only [on noisy 8-core VMs](crowd-slice.md#scenarios-on-a-quarter-slice).
With uniform keys and full cores, [one rebuild in three failed reads](replacing-a-node.md#every-run-with-uniform-keys).

### Pipelines

On the Side-by-side rig, pipelined to the nodes' own ports, in holds of 20 s. The builds ran on two VMs of one kind, so not in turn.

| Build | ops/s | Read p99 | CPU µs/op, server + client |
|---|---|---|---|
| 2fe1da8 | 230,000, 230,000, 270,000 | 4.7, 4.7, 4.9 | 35 to 40 + 7 |
| 0.1.0 | 170,000 held, the only rate tried | 4.2, 4.6, 4.2 | 56 + 9.4 |

```sh
$rig --via redis --generator-cores 8 --threads 4 --connections 24 --write-connections 12 --warm-up 25 --hold 20 --rate 270000 --step 0.85
```

The aim of 400,000 is **missed**: that rate is served in full, but with a p99 of 10 to 14 ms.
Replies leave in order, so a read waits behind any write, large value or disk read on its connection. Give writes connections of their own. A Redis client can't hedge, and what it sent to a dead or frozen node fails, unless it uses a gateway.
[Shards' ports, `MGET` and gateways](#through-the-redis-protocol) held more than plain pipelines in earlier builds. [The journal](redis-cost.md) has their cost now.

### Other limits

| Subject | Figure | Machine |
|---|---|---|
| [One Java client's CPU](crowd-slice.md#a-real-client) | 90 to 140 µs a call at 5,000 ops/s, and 200 to 310 at 500. Blocking calls cost up to 14% more than in 0.1.0 | 8-core VM |
| A dense client's threads | Each serves 100,000 to 200,000 calls a second, and refuses more. Four failed at 800,000 ops/s | 8 and 32 cores |
| [A restart with 20 million keys](dense-cost.md#a-restart) | 14 to 17 s and 1.8 GiB, against 0.1.0's 20 to 22 s | 8-core VM |
| [Cores a node](#by-cores-a-node) | Eight served no more than four, with the generator nearly full | 32 cores, an earlier build |

### What TLS costs

100-second runs at 60,000 ops/s on three 8-core virtual machines, at commit 68db4fd, with and without `--tls`:

```sh
bin/steadytail bench steady --clients 1 --form short --time-scale 0.5 --nodes 3 --generator-cores 2 --threads 1 --keys 2000000 --rate 60000 --tls
```

Cells are the worst undisturbed window's read p99 / p999 in ms, and the servers' CPU for an operation.

| Machine | Plain | TLS |
|---|---|---|
| A quiet one | 1.8 / 4.5, 25 µs | 2.3 / 6.8, 31 µs |
| A noisy one, two runs each | 6.3 / 13, 42 µs; 20 / 35, 52 µs | 6.9 / 18, 42 µs; 7.3 / 14, 40 µs |
| A noisier one | 9.4 / 26, 51 µs | 58 / 96, 56 µs |

On the quiet machine TLS cost a fifth more CPU and half a millisecond of p99, and the read objective held in every window. On the others it was
missed with and without TLS. A node used 25 to 80 MiB more memory. The tail during a restart has not been measured on these rigs.

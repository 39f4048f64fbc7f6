# Giving Cassandra its best chance

A first tuning (group commit, trie memtables, BTI, G1, few threads) had held 35,000 ops/s between memtable flushes, and left some ideas
untried.

## First pass, on a crowded machine

We tried each once, at 25,000 ops/s with `bench side-by-side --via cassandra`. Two clusters shared a 32-core VM and its disk, and
the runs were cut off after 5 to 11 windows, so only large differences mean anything.

| Round | Change | Read p99 by window, ms | Outlier |
|---|---|---|---|
| 1 | None | 5.8 to 13.0 | 647 |
| 1 | ZGC (`--set collector=zgc`) | 5.3 to 6.4 | 360 |
| 2 | 256 MiB of memtables (`--set memtable_mib=256`) | 13.6 to 81 | none |
| 2 | The driver hedges after 3 ms (`--driver-hedge-millis 3`) | 387 to 799, then timeouts | |
| 3 | Blocking read repair (`--blocking-repair`) | 7.6 to 18.4 | 500 |
| 3 | The coordinator retries after 2 ms (`--speculative-retry 2ms`) | 6.1 to 14.1 | 647 |

The host was short of CPU in rounds 2 and 3. No window met the objective, so the defaults stayed. The outliers are probably flushes: they
came with either collector, and not with small memtables. Unbudgeted hedging in the driver collapsed the cluster, which is the failure that our hedge budget exists for.

A quicker failure detector (`--set phi=5`), with more threads and the dynamic snitch, still gave p99 88 ms and 48 failed reads
when a node was killed at 12,000 ops/s. It had no control run.

One capacity search gave 6,639 ops/s. It ran beside a second cluster on a starved host, and p99 fell from 6.7 to 2.9 ms between two trials at nearly the same rate, so
we discarded it. Alone on the VM, Cassandra held 18,424 for 30 s. That is half of the first tuning's figure.

## Why half?

We suspected our driver settings, our generator, or too short a warm-up. To tell them apart, one cluster, alone on a 32-core EPYC VM, climbed a ladder of rates
under our generator, and then took 35,000 ops/s from the first tuning's generator. Two tunings alternated, three runs each, with 2 GiB of memtables:

- **A**, the first tuning: G1 and 48 request threads.
- **B**: ZGC, 96 request threads, and memtables of 100%, 93% and 86%, so that the nodes flush in turn.

Cells are read p99 in ms, for each 10-second window that lay wholly at that rate. A flush was forced 20 s before the ladder.

| Offered, and what else ran | A1 | A2 | A3 | B1 | B2 | B3 |
|---|---|---|---|---|---|---|
| 35,000, nothing | 12.0, 11.0 | 207, 189 | 11.8, 10.9 | 19.6, 18.2 | 16.3, 17.4 | 13.8, 16.6 |
| 35,000, the flush | 508 | 872 | 680 | 112 | 97 | 98 |
| 20,000, compaction (p99 / p999) | 6.9 / 32 | 6.4 / 15 | **4.0 / 8.2** | **4.8 / 7.7** | **4.1 / 7.5** | **4.7 / 7.7** |
| 28,000, compaction | 11.8 | 13.0 | 45 | 10.7 | 10.1 | 9.6 |
| 35,000, nothing | 8.6 | 10.1 | 7.8 | 18.3 | 20.2 | 18.2 |
| 35,000, under `SCHED_BATCH` | 9.7, 10.3 | 7.2, 8.8 | 7.6, 6.2 | 13.6, 11.3 | 18.2, 18.6 | 9.8, 14.6 |
| 28,000, nothing | 6.1 | 6.1, 7.5, 5.5 | 7.3, 6.2, **4.7** | 6.6 | 7.1 | 6.7 |
| 28,000, one node flushes | | | | 14.9, 12.1 | 15.5, 40 | 27, 26 |
| 42,000, a flush | | 680 | 516 | timeouts | | timeouts |
| 35,000 from the other generator, compaction | | 182, 108, 85 | 11.4, 19.4, 94 | | | |
| Seconds that the VM's cores waited for their host | 120 | 31 | 2 | 3 | 7 | 2 |

Four runs reached their time limit before the other generator's turn. The ladder and its script were scaffolding, and were not kept.

- **It is not our generator.** With the other one, the median read at 35,000 took 4.0 to 6.2 ms. With ours, also beside a compaction, it took 3.1 to 5.6.
- **It is not warm-up.** The optimising compiler had used 21 to 34 s of CPU on a node by the 40th second of load, and at most 3 s more in the minute after. Warm-up is now 40 s.
- **The first figure was a lucky spot on a flat curve.** Cassandra keeps 9 to 10 of its 12 cores busy at any rate from 20,000 to 35,000, and its p99 stays near the limit throughout: the first tuning itself
  had 4.8 ms at 30,000 and 4.3 at 35,000. Here an operation costs 285 µs at 35,000, against 257 there, and that is enough to put the whole curve over 5 ms.
  We take the 11% to be the machine, but could not run on the earlier one. Our keys are also 16 bytes long, and were 8 there.
- **Our earlier search also handicapped it.** It demanded the write objective too, and did not wait for the compaction that filling causes. Each flush starts about 65 s of compaction, and at 28,000 that takes p99 from 6 or 7 ms to 10 or more.

What we kept:

| Change | Kept | Why |
|---|---|---|
| ZGC | yes | G1's pauses of 12 to 25 ms take p999 to the limit at the rates that matter. At 35,000 G1 was better, but neither meets the objective there |
| 96 request threads | no | Probably why B's flush was milder, and why its calm tail at 35,000 was worse. Capacity depends on the calm tail |
| Flushing in turn | no | Three windows miss instead of one |
| `SCHED_BATCH` | no | Better in most windows, worse in some, and never enough. Steadytail does not get it either |
| 4 GiB of memtables, flushed and compacted before measuring | yes | No flush falls within a short search |
| Judging it on reads alone | yes | Its write p99 was 15 to 31 ms in the windows at 20,000 |

No window with a flush in it has met the objective in these runs, so the figure that we quote is **Cassandra's best between flushes**, while Steadytail's is measured with cleaning running.
Tiered compaction, which would rewrite less after a flush, is untried. It cannot raise a figure that has no compaction in it.

## Six searches

`bench compare`, with trials of 40 s, alternated the two collectors on a quiet VM. Each search came just before one of Steadytail's.

| Round | G1 | Then Steadytail 01d2cac | ZGC | Then Steadytail 3218eb9 |
|---|---|---|---|---|
| 1 | 21,500 | 477,000 | 23,800 | 543,000 |
| 2 | 25,400 | 391,000 | 19,600 | not found in time |
| 3 | 20,900 | 477,000 | 23,800 | 570,000 |

The collectors are within each other's range, so our guess that ZGC would raise the capacity is not borne out. It stays for its milder pauses. All six missed at
or below 29,000, and all beat the 18,400 of our first search.

We allowed each pair 535 s, which was too little: four were stopped during Steadytail's part, before their verdicts, and three of those capacities are read from progress rows.
The searches of 3218eb9 ran long because the noise probe kept flagging windows, and write p99 passed 20 ms in many of them. That followed the commit through all
three rounds while the host stayed quiet, so the store's own disk work is the suspect. It has not been traced.

## A tuning for failures

The tuning that serves the most is not the one that best survives a dead node, so three were compared before measuring events. Two 8-core VMs ran them in opposite orders,
once each: three nodes on two cores each, 200,000 keys, 4,000 ops/s, a node killed for 20 s and then a full repair. Cells are the worst window's read p99 in ms, and failed reads.

| Tuning | Kill, first VM | Kill, second VM | Repair |
|---|---|---|---|
| The default | 42; 10 | timeouts; 2,122 | 26, 40 |
| `phi=5`, and the coordinator retries at `MIN(99p,3ms)` | 53; 16 | timeouts; 13,061 | 26, 28 |
| Those, the dynamic snitch, 128 write and 160 request threads | 18; 9 | 41; 10 | 20, 52 |

A quicker failure detector and earlier retries do nothing by themselves. The third row was the only one without timeouts, probably because requests that wait for the dead node no longer
take every thread. So events are measured with it, and capacity with the default, which gives Cassandra its better side in each.

The 32-core VM that then measured the events had no jemalloc, and the script carries on without it. The six searches did not check for it. What that costs Cassandra was not measured.

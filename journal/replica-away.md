# The tail while a replica is away

The heap's size and the compilers' priority [have since changed](cold-code.md).

## The problem

With a node dead, half of a Slice's partitions have two replicas, and a read needs both. No hedge hides a survivor's stall, so
p99 is the loops' own lateness. `storm` and `lost` missed 5 ms by two to four times, and the first cures, tried one at a time on
a crowded machine, had shown nothing ([scheduler](scheduler.md#what-missed-at-first)).

All figures here are from the Slice rig in its short forms, on a VM whose other 14 cores were building and testing. That makes
them worse than a quiet machine's, and single runs differ by a third. Tails are read p99 / p999 in ms.

## Finding the causes

Three probes, none of them committed, split the miss into parts:

- The client printed the requests and replies of every eighth read over 4 ms. During an outage, 55 to 65% had one late
  reply, mostly a version, which needs no disk. 20 to 30% had waited for a write-back.
- `perf` traced each loop turn over 2.5 ms, and said who had the core meanwhile. Under 40% of that time was the loop's
  own work. The rest was waits of almost exactly 4.0 ms, behind the other loop, the collector, a compiler, or a thread that
  had only woken for a moment. That is one kernel tick.
- `-Xlog:deoptimization` showed some 20 compiled methods discarded within 100 ms of the kill, Netty's read loop among them,
  and as many again when the partitions sealed. The client lost its own. Reads were slow for 15 s, while C2 worked.

## Cure 1: keep the compiled code

| Nodes and client | Window of the kill | The next two |
|---|---|---|
| Default compiler, two runs | 20.1 / 45.8 and 25.2 / 75.8 | 7.4, 8.2 and 6.7, 5.0 |
| No trap limits in either, compilers at nice 10 | 5.9 / 15.1, and 8.8 / 27.6 when the seals came | 6.5, 9.5 |

With `PerMethodTrapLimit=0` C2 compiles the branches that it has never seen taken. Three kinds of trap were left, and each needed
its own cure: unused exception handlers (`-ProfileExceptionHandlers`), guessed types (`-UseTypeSpeculation`;
`TypeProfileLevel=0` was tried first and did not stop them), and lambdas that had never been linked. No flag helps with those, so the
three on the paths of reads and writes moved into methods of their own, which C2 doesn't inline until they have run.

The same flags had been tried before, and dropped as useless. They had been given to the nodes only, and the client's code was
being discarded in the same second.

Not built: an AOT cache with method profiles from a training run that includes failures. It would need a training cluster at each
build, and would do nothing for the application's JVM.

## Cure 2: a core for each loop, and first call on it

Six nodes ran six variants at once, and swapped every 10 s, so that all saw the same noise and the same hot keys. Cells are the
share of about 10,600 timer ticks that a loop ran late, in calm load.

| Trial | Variant | Over 1 ms | Over 2.1 ms | Over 3.1 ms |
|---|---|---|---|---|
| 1 | As it was | 1.65% | 0.44% | 0.18% |
| 1 | Loops pinned | 1.56% | 0.57% | 0.26% |
| 1 | Other threads at idle priority | 1.26% | 0.28% | 0.14% |
| 1 | Both | 0.47% | 0.15% | 0.08% |
| 1 | Both, and each log writer pinned with its loop | 0.45% | 0.10% | 0.02% |
| 2 | Pinned, with writers | 1.49% | 0.44% | 0.16% |
| 2 | And others at nice 10 | 1.29% | 0.48% | 0.22% |
| 2 | And others at nice 19, as batch | 0.48% | 0.16% | 0.05% |
| 3 | Pinned; C2 at nice 19, C1 and the collector at 10 | 1.04% | 0.36% | 0.15% |
| 3 | Pinned, no priorities, a wake-up every 1 ms | 1.46% | 0.33% | 0.09% |
| 3 | Priorities and wake-ups | 0.62% | 0.16% | 0.06% |
| 3 | The same every 0.5 ms | 0.64% | 0.16% | 0.06% |
| 3 | Priorities, control, HTTP and background I/O at nice 5, wake-ups every 1 ms | 0.58% | 0.06% | 0.02% |

No part helps alone, which is why trying them one at a time had found nothing.

Idle priority was not taken, though it needs no metronome. A saturated node would leave its collector 0.3% of a core, where it needs
about 3%, and an unprivileged process can't raise a priority again. Nice 10 keeps a tenth of a core. It did nothing at first because Linux
picks the next thread only at a tick or a wake-up: the collector got the core rarely, but then for 4 ms. A thread that merely wakes every
millisecond makes the kernel choose again. We took the last row, without background I/O, on which the log can depend.

Pinning applies only when there is a shard for each allowed core. Otherwise several nodes on one host would all crowd its first cores.

## Cure 3: no write-back beside a sealed replica

With two replicas, R3 writes the newer version back, so a read of a hot key waited for the rest of a sync. But a
[sealed](fences-and-seals.md) replica holds every write that was acknowledged, and every value that was returned: those from
before the fence by its pull, and later ones because the third no longer votes. If it shows the older version, nothing newer was
complete when the read began, and the older one may be returned. The partner's matching stamp shows that the seal's term was still
the current one. This changes R3, and is as safe.

A reply says so only while the replica is whole, since a restarted one may have an old disk that says "sealed". The mark travels in
a field that reads never used, so older clients ignore it. Reads that spent over 4 ms with a write-back as their slowest step fell from about 1,000 in 5 s to about 40.

## Cure 4: copy evenly, and so more slowly

Each partition drew its source at random, and then waited for it. The busiest source sent twice as much as the idlest, and set the time, so
the floor had to be 5,000 reads a second. Now a pull goes to the source with the fewest under way, and the floor is 3,000.

| `lost` | Each source sent | Three copies in | Worst window of the copying |
|---|---|---|---|
| Random source (with cures 1 and 3, and 2 without its wake-ups) | 5 MB/s until it ran out | 119 s | 9.0 / 22.0 |
| Least busy source, lower floor (with all cures) | 3 MB/s throughout | 146 s | 5.0 / 12.3 |

The second run also had the client's and the replica's batching, so not all of its gain is this cure's.

Reading a source's log in order, instead of key by key, was ruled out on paper: a source sends a fifth of its keys, and they are spread
over all of its log, so it would read nine times the bytes.

## Rolling restarts: the cold node's compilers

With all four cures `rolling` still missed. Ten seconds after a node is whole it is the only partner of some reads, and its compilers kept
their full priority for the first 20 s, for fear of starving the warm-up. Its loops ran over 3 ms late on 2 to 30% of ticks until they were lowered. Now
C2 starts at nice 10 and C1 at 5, and both drop further after 40 s. The short form's worst window went from 11.1 / 38.4 to 4.4 / 9.5, one run each.
The full form then missed one window of 29, at 5.1 / 12.4, while the machine's other cores were building on the same disk. With those builds moved into memory, and no
change aimed at it, the worst window was 4.3 / 7.9 (86686ba, with the client's probe compiled in).

That probe also showed what a calm window's 2 ms is made of. Of the 0.7% of reads that took over 1.8 ms in the coordinator, about three fifths waited longest for a value, and so probably
for the virtual disk, and an eighth found both replicas slow, which points to the client's own loop. While a node restarts, write-backs before the seal are the largest part.

## Cure 5: a waiting read starts the commit

On a machine with a quick disk (0.06 ms a read), calm windows through a gateway had a p99 of 1.1 ms, and those with a freeze 2.5 to 2.9. No stall was left to blame.
For the 3 to 6 s before the seal a read of a hot key needs a write-back, and that waited for the log's next turn, up to [2 ms later](disk-calls.md#the-commit-interval).
The interval exists to save padding, which is worth less than a read's time. So a read that waits for a commit now starts it (62ce055).

Short forms of `pause` on half a Slice with a million keys, and a tenth of the keys read in lookups. Two 8-core VMs ran the builds in turn, in opposite orders. Worst window of each run:

| | Read p99 | Read p999 | Lookup p99 | Server µs/op |
|---|---|---|---|---|
| The commit waits its turn (6009581) | 2.9, 3.2, 3.0, 3.1 | 11.9, 7.4, 5.9, 8.6 | 4.8, 4.9, 4.2, 4.3 | 25.3 to 26.6 |
| It starts at once | 2.0, 2.5, 2.0, 2.1 | 5.8, 8.4, 6.0, 10.9 | 3.4, 3.9, 3.3, 3.8 | 24.8 to 27.2 |

A shorter interval for all would have done the same, for a tenth more CPU at all times. Here the extra commits are bounded by the hot keys' writes, and stop at the seal.

## The rebuild that missed

On the Side-by-side rig, a rebuild from an empty disk missed in one or two windows of every run, at a p99 of 10 to 17 ms. We suspected the rebuilt node's cold cache, and [warmed it](value-cache.md#copies-from-peers). The miss stayed.

The nodes' counters, second by second, put it before the node had even started. The survivors' syncs were slow and the client's waits long, while their loops were on time. In those seconds the rig was deleting
the victim's folder, on the disk that all three share and on the generator's cores. It now sets the folder aside. Worst window at 420,000 ops/s:

| | Read p99 / p999 |
|---|---|
| The folder is deleted: 6009581, and with a warmed cache | 4.9 / 13.4, and 7.5 / 29.4 |
| It is set aside: two rebuilds in one run | 2.4 / 5.4, and 2.2 / 3.5 |

So that gain is the rig's, and not the product's.

## Wrong guesses

- "Class loading is the cause." It cost a few stalls of 1 to 5 ms. The 15 s came from discarded code.
- "The machine is just noisy." The host's steal time was 2% of the long turns.

# The scheduler: feedback, a learned device model, or a fixed throttle

Copying has since got [a ceiling of its own](copy-pace.md).

## The problem

Background work must meet deadlines (a returning node whole in 3 minutes, disk use under twice the live data) without
slowing reads, on a disk whose cap the node is never told. A kernel cap gives no warning: latency is flat until a 100 ms
interval's allowance is spent, and then everything in that direction waits for the next interval. A controller that
watches latency alone must therefore hit the cap to know where it is, and will hit it again.

## Three designs

All three are built, and share the queues, the meters and the overload order. The `background` setting picks one.

- **Fixed:** each kind of work gets a set number of bytes a second.
- **Feedback:** a ceiling for each resource grows 5% every 100 ms while it binds, and is cut to 70% when the loops, the disk
  or the coordinators see slow requests. Debt raises a floor that holds regardless.
- **Feedback and model:** the same, but the rate at which a stall happened is remembered as a limit. The ceiling then stays
  at 80% of it, less what the foreground uses. A limit is tested again after 10 s, then ever more rarely.

## On models of disks

`Trial.main` in the scheduler's tests runs the real scheduler in virtual time. The node has two shards, 2,500 disk reads
and 10,000 writes a second, and no peer to hedge to. The first three trials have a kernel-style cap of 60 MiB/s and 10,000
operations a second each way. Each cell is the worst of seeds 1 to 3: read p99 / p999 in ms in the worst 10-second window,
how many of 18 windows missed 5 / 20 ms, and the time until the backlog was gone, if within 180 s. The last
trial runs for only 40 s.

| Trial | No throttle | Fixed 16 MiB/s | Fixed 32 MiB/s | Feedback | Feedback and model |
|---|---|---|---|---|---|
| Serve 800,000 values to a peer | refused, 9 slow, 83 s | 0.3 / 0.5, 0 slow, unfinished | 21.5 / 24.1, 11 slow, 108 s | 5.0 / 24.1, 3 slow, 112 s | 0.4 / 11.5, 0 slow, 166 s |
| Store 2 GB from peers | 0.3 / 0.5, 0 slow, 44 s, writes refused | 0.3 / 0.5, 0 slow, 121 s | 0.3 / 0.5, 0 slow, 61 s | 1.2 / 17.8, 0 slow, 64 s | 0.4 / 10.0, 0 slow, 89 s |
| Clean 1 GB of debt | refused, 5 slow, 47 s | 0.3 / 0.5, 0 slow, unfinished | 0.3 / 0.5, 0 slow, 154 s | 1.0 / 12.8, 0 slow, 61 s | 0.4 / 9.1, 0 slow, 87 s |
| The same, one shared queue | 9.9 / 10.2, 5 slow, 43 s | 2.2 / 2.4, 0 slow, unfinished | 2.3 / 2.5, 0 slow, 154 s | 2.0 / 2.6, 0 slow, 97 s | 2.0 / 2.6, 0 slow, 97 s |
| 1.5 GB; cap 120, 40, 120 MiB/s | refused, 7 slow, 62 s | 0.3 / 0.5, 0 slow, unfinished | refused, 7 slow, unfinished | 14.8 / 52.0, 3 slow, 90 s | 24.2 / 64.8, 1 slow, 92 s |
| 1 GB; no cap, 60 ms freezes | 46.3 / 58.6, 18 slow, 2 s | 44.0 / 58.9, 16 slow, unfinished | 45.6 / 58.9, 18 slow, 157 s | 45.1 / 59.1, 18 slow, 19 s | 45.1 / 59.1, 18 slow, 19 s |
| No cap; needs 300 MB/s | 0.4 / 0.5, 0 slow, 1 s | 0.3 / 0.5, 0 slow, unfinished, writes refused | 0.3 / 0.5, 0 slow, unfinished, writes refused | 0.4 / 0.5, 0 slow, 7 s | 0.4 / 0.5, 0 slow, 7 s |

No fixed rate serves. 16 MiB/s leaves six backlogs of seven unfinished, 32 MiB/s runs into the operation cap when
values are read one by one, and both starve a fast disk until writes are refused.

The model earns its place only under a cap. On the shared queue latency rises gradually, feedback is enough, and no limit is
ever learned. Under a cap the model cuts the p999 by 30 to 50%, and removes the slow windows. It costs
time: backlogs take 40 to 50% longer, since a fifth of the disk is left unused. When the cap is suddenly cut, neither design can
avoid one bad window, and the model's is the worse, but it has only that one.

We chose feedback and model. Feedback alone stays as the switch that turns the model off for the benchmark.

## On the Slice rig

Short forms, one run each, on a machine that other builds shared (load average 35 to 60 on 32 cores). Figures are the worst
undisturbed 10-second window's read p99 / p999 in ms, at 120,000 operations a second.

| Run | Feedback and model | No throttle |
|---|---|---|
| Compaction held for 40 s, then released | 2.9 / 5.3; drained in 43 s | Over 1% of reads failed for 20 s; drained in 15 s |
| A node down with uniform writes, then started | 10.1 / 27.9 at the kill, and 5.8 / 10.1 during catch-up; no failed read | 62 and worse; 24,130 failed reads, half of them before the kill |

The second pair is not like for like: the throttled run was on an earlier commit, with an outage of 120 s against 60.

Debt itself did not slow reads, with or without the throttle: p99 was 2.3 ms before and after 3.3 GB had piled up, since a value
costs one disk read however many runs there are. The danger is all in paying the debt back. Without a throttle, ordinary cleaning
is enough to hit the cap, and hedges don't hide it because every node does the same.

### All five on real nodes

Short forms on [half a Slice](controls.md), one run each. *Stalled* is the share of foreground disk reads that took over 17 ms, on the two nodes
that are never killed. The hosts were too noisy for the worst window to rank the four throttles, so it isn't given.

| Run | No throttle | Fixed 16 MiB/s | Fixed 32 MiB/s | Feedback | Feedback and model |
|---|---|---|---|---|---|
| `debt` (337e534): stalled | 1.9% | 0 | 0.00% | 0 | 0 |
| Failed reads; drained in | 32,564; 16 s | 0; not in 240 s | 0; 37 s | 0; 38 s | 0; 39 s |
| `storm --uniform-writes` (337e534): stalled | 4.6% | 0.01% | | 0.02% | 0.01% |
| Failed reads; whole in | 92,690; 32 s | 0; 39 s | | 0; 69 s | 0; 66 s |
| The same at e09e4c2: stalled | | | 2.0% | 0.01% | 0.01% |
| Failed reads; whole in | | | 0; 32 s | 0; 84 s | 0; 78 s |
| `storm`, Zipf (a6f30e6): stalled | 1.7% | | | | 0.01% |
| Failed reads; whole in | 5,387; 15 s | | | | 0; 22 s |

- **The repair storm is real without a throttle,** with either kind of writes. With Zipf writes the p99 was 63 ms in the catch-up's worst window, against 5.6.
- **No fixed rate serves,** as on the models. At 16 MiB/s the nodes began both runs 0.7 to 1 GB each in debt from the filling, and that is why
  its catch-up was quick: it left cleaning undone. At 32 MiB/s a catch-up hit the cap.
- **The model earned nothing here.** Feedback alone stalled as few reads and finished as soon. In the `debt` run the default never met the cap at all.
  Its only evidence is the modelled disks above.
- **Compaction debt does not slow reads.** Held for the full 5 minutes (01d2cac), debt reached 11 GB in all and 406 runs a node. A value still cost one disk read, and
  the p99 did not rise. It drained in 179 s.

### The model against feedback, nearer the cap

Perhaps those scenarios were too easy. So both ran again with uniform keys, where clients alone use two thirds of the read cap or more, in turn on
two VMs (half a Slice, short forms, 86686ba). Each figure is one run.

| Run | Feedback | Feedback and model |
|---|---|---|
| `debt --distribution uniform`: stalled, % | 0.005, 0.024, 0.047, 0.033, 0.063 | 0.027, 0.183, 0.004, 0.051, 0.036 |
| Drained in, s | 48, 49, 41, 47, 44 | 47, 40, 46, 64, 46 |
| `storm --distribution uniform --rate 33000`: stalled, % | 0.19, 0.47, 0.24, 0.20 | 0.35, 0.34, 0.39, 0.02 |
| Whole in, s | 56, 41, 52, 60 | 54, 53, 55, 63 |

No read failed, and the two can't be told apart. The model did find the cap: most nodes of the `storm` runs had learned 9,800 to 10,100 reads a second. Our reading, not traced, is
that background work runs at its floors in these runs, and a ceiling then has little to decide. The model stays for the case that the modelled disks show, a long copy above
the floor. On real nodes it was [shown later](controls.md#with-a-crowd).

### What missed at first

[The cures that worked](replica-away.md) came later, and undid several of the verdicts in this table.

The misses were windows in which a replica is away, since no hedge then hides a survivor's lag. The worst is the second of a `kill -9`, when
survivors' loops are 4 to 17 ms late. A JVM log of a planned stop showed why such moments cost: the loops define a dozen lambda
classes on paths that they run for the first time, and C2 discards hot methods that meet a branch they never took. Tried:

| Cure | Result |
|---|---|
| Spread the seals over 3 s | Kept. The second peak, 3 s after the kill, fell from 8–25 ms of lag to 4–13 |
| Shorter survey and run slices | Kept. Windows later in an outage went from 4.9–5.1 to 2.6–4.0, but the machine had also become quieter, and one node had shared a core before |
| No speculative branches in C2 (`PerMethodTrapLimit=0`) | The kill's window was 10.0 / 27.8, against 7.0 / 16.1 and 10.1 / 29.1 without |
| The same, with collector and compilers at nice 10 | 9.9 / 21.8, and calm windows were no better |
| Pin each shard to a core | Worse: 0.8% of ticks over 2 ms late, against 0.4%. With the JVM's other threads at idle priority too, 0.25% |
| A lower floor for re-replication | Not run. The busiest source already needed 128 s of the 180 |

`lost` missed for longer. Its p99 was 11 to 14 ms for 20 s after the removal, and 4.5 to 7.2 ms until the copies were whole, 122 s
after it. Five nodes then carry the load of six, and the busiest source reads 3,500 values a second for its peers. Sources were
loaded unevenly, so spreading the copying better would allow a lower floor.

## Wrong guesses, and what changed

- **"A stall just as we push harder is a cap."** On the models it was. On the real rig, with a load average of 60 on 32 cores,
  nodes learned read limits of 2,400 operations and 28 MB a second, against true ones of 10,000 and 63. A crowded core delays
  completions by a few milliseconds, and a ceiling that has been cut to its least always looks pushed.
- **"Then count only stalls of 15 ms more."** That undid the model: feedback backs off before a stall grows so long, so the
  limit was learned late or never. Serving catch-up went from no slow window to 7, against 9 for feedback alone. Now a short
  stall counts only if the loops were on time, and only at a rate 15% above the last ten seconds' or near a known limit.
  Wrong limits are rarer, but still occur on a noisy machine. They don't cut a floor until they are met twice, and a calm second
  20% above one erases it.
- **"Grow at one speed."** With 5% a window throughout, cleaning on the rig swung between 15 and 60 MB/s. Growing 1.5% for two
  seconds after each backoff helped feedback alone most: serving catch-up on the model went from 9 slow windows to 1 (seed 1).
  So part of what looked like the model's gain was only a poorly tuned rival.
- **"Scale all floors to fit the disk."** Floors that nobody used took room from repair, and copied values were counted twice,
  once as repair and once inside the clients' commits that carried them. A returning node stored 9 MB/s where 11 are needed.
  Floors are now cut by what is taken of them, and repair's a third as fast. That was not the whole cause: the node still
  stored only 8 to 11 MB/s, because preparing new log segments took 20 MB/s or more of the same cap.
- **"A timer can watch for overload."** On a model of a loop at twice its capacity, the 10 ms tick queued behind the backlog, and
  reads were still not being refused after a minute. Now every 32nd request looks at the clock too.
- **"The node sees overload first."** At 432,000 operations a second the rig's one generator saturated, and refused requests
  itself, while the nodes were under 13 ms late and mostly still took hedges. A node now drops hedges when most coordinators
  report waits over 50 ms. It never refuses on their word, since a slow client would then harm the others.
- **"Pacing slices is enough."** Tracing every call over 1 ms on a loaded node found the index survey (12 a second) and the filling
  of run blocks (4 a second). No budget helps against one long slice, so both were cut to about a sixth.

## What the design leaves out

Writes are never held in the metered disk, only split: a client's commit may follow a background one in the same log. So all
pacing is at the start of a slice, on its estimate, and what it really used is charged afterwards.

The network has no learned limit. Its queues are in the kernel, out of sight, so only coordinators' reports lower its ceiling.

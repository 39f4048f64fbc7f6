# The independent check

## The problem

The simulator and its checker were written with the protocol in view, and leave out Netty, real files and Redis. A
promise can also be broken by being documented more strongly than it was built. So `faults/` was written from the brief and
the user docs, without reading the store's code, and drives the product only through its command line, its Java client and the
Redis protocol. Current results are in docs/internals/fault-tests.md.

## Choices

**The search.** A general linearizability search keeps every uncertain write open for ever, and a run has tens of thousands.
Giving each put its own value removes nearly all of that. An uncertain put that is read ends with its first read, and one that
is never read is dropped. Uncertain deletes are interchangeable, so a state only counts how many it has spent. 3.3 million
operations were checked in 18 s. No general search was built to compare with, but a brute-force one checks the shortcuts.

**Key families.** One uncertain delete excuses one lost write at any later time, and on a busy key the next write hides a loss
anyway. So some keys are never removed, and some are written only once.

**Cuts.** A relay in front of each node can't tell who is calling, and a namespace for each node needs addresses and a bridge.
One namespace with nftables is enough if each process runs under its own group id, which marks the connections that it opens.
Each cut's dropped packets are counted in the record, so a cut that did nothing would show.

## What it found in the product

No wrong answer, no lost write, and no failure to heal.

| Finding | Evidence |
|---|---|
| Writes were refused before hedges and background work had been shed | Under the `overload` fault, with `/metrics` polled every 100 ms, a node showed `shedding` 0 before and after an interval in which it refused 955 writes, admitted 12 hedges and ran 56 slices above the floor. Another stayed at 0 for three polls and refused over 7,000 writes in each. The record can't show this, since it is invisible to clients. After the fix, all 138 such intervals ended at 2 or more |
| Growing from 3 nodes to 12 failed 395 operations, in one of four runs. [Since traced and cured](overload.md) | The old nodes said "busy" from 15 s after nine JVMs began to start on their six cores. Lack of CPU is the likely cause, but was not shown. The later passes followed changes to Raft only, so they are no evidence of a cure |
| A backup crawled on a busy machine | 0.7 MB/s, with the scheduler's ceilings at their minimum for loop lag. Backups took over 900 s of the first 30-minute run (7,000,713 operations). After their floor was raised, 64 MB took 21 s during a run with every fault |
| Overload makes many writes uncertain, not refused | 83,428 of 715,359 puts in three floods, each of which ended in a kill of all nodes. That is allowed, but an uncertain write is harder on the application |
| `healthy` did not cover the map's Raft group | Found by the simulator, whose faults were then narrowed to avoid it. Reviewing that change showed that the faults had been inside the documented model, so `status` was fixed instead |

An earlier series of 26 power cuts (1,341,164 operations) and three 20-minute runs with only a few kinds of fault each (3.7 million)
also found nothing.

## Where the check itself was wrong

- **The sync trace reported 1 and then 2 of 2,000 writes as acknowledged too early.** The first guess was a step of the machine's
  clock, but a monitor saw none. The traces showed the write and the sync in time on the node in question: the log's sector stamp
  had landed in the middle of the string that was searched for (`p`, 12 bytes, `robe-1102-end`). The value now holds it twice.
  One further run ended without a verdict, when strace reported errors in its delay injection and two nodes said "busy".
- **The brute-force reference** let an uncertain put's life start no later than its error. It may land later, so the reference was
  corrected, and the checker was not changed.
- **Waiting for each backup** left the first long run with only 50 faults. One backup now runs beside the other faults.
- **The short form** took 3 min 23 s on a two-core machine, and 2 min 6 s on two cores of another with only the first-tier compiler
  and the serial collector.

## Does it have teeth?

With the two `force` calls of the engine's file classes patched out of a scratch copy, and `io = buffered`, one power cut of all
three nodes broke 683 keys: 608 lost writes, and 75 deleted keys came back. The cluster called itself healthy afterwards.

## The second check, after 0.1.0

The read rule for sealed replicas, large values in pieces and ahead of the log, in-process Redis commands, client loops and the
overload rules all came later. Reading the check against them showed what it could not have seen:

| Gap | Now |
|---|---|
| No value was over 200 KB, so none travelled in pieces | Values up to 4 MiB, a third of them within a byte of a power of two |
| Outages ended within seconds of the seal, and no survivor lost its disk meanwhile | `away` |
| SIGTERM came only after a drain | `stop` |
| One client loop, blocking calls, one gateway thread, and arrays that were never reused | Three loops and asynchronous calls, two threads, and arrays spoilt after each call |
| The sync trace looked for the value only, which is now saved apart from its key | The key and both ends of the value |
| The order of shedding was judged once, by a script that was not kept | Judged in every overload |
| Nothing lost a control folder alone, mixed versions or used TLS | `seats`, `upgrade`, `--tls` |

This time some of the store's code was read, to plant faults and to find the right counters. No run of an unpatched build gave a wrong
answer or lost a write.

### Planted faults

| Build | Command | Result |
|---|---|---|
| A seal survives the third node's return | `run --faults away,cut,overlap --seconds 480` | Caught: 1,393 keys, 116 of them deleted ones that came back |
| Cold files are not synced | `syncs` | Caught: 80 of 2,000 writes, which is the number of large ones |
| bebc956, whose client read a large array after the put had ended | `run --faults freeze,kill --seconds 90` | **Missed** |
| | `run --faults bulk`, with 4,197 large puts | **Missed** |
| | The same for 60 s, with keys spoilt only half of the time | **Missed** |
| | `run --faults lag --seconds 40` | Caught: 4 keys |

The first guess was too few large puts, and the second that a spoilt key sent the spoilt value where nobody reads. Neither cure was
enough. Only the lagging replica gets the wrong bytes, under the right version, so a read has to fetch the value from that replica
before the next put. `lag` arranges that. A wrong third copy is still the fault that this check is least likely to see.

### Where the check was wrong again

- **`run --seed 21` failed at 05d9090**, after 4,218,473 operations: "requests still fail a minute after node-4 went away". No answer
  was wrong. To copy node-5's 655 MB, the check had frozen it for about 3 s, long enough for some partitions to begin sealing it out, and it stopped
  node-4 as node-5 woke. Node-5 then needed node-4 to rejoin. The guarantees say that such partitions wait, so the demand was
  wrong. bc71d76 waits for `healthy` after the copy and keeps the demand, and the old case became `relay`. The change was reviewed
  separately, and the same seed, faults and length were run again. The cost is real, though: a 3 s pause of one node, and the
  death of another just after, leaves some keys unavailable although two nodes run. That run has no last reading, and its folders
  were deleted while it was still trying.
- **The order of shedding held vacuously at first.** No span had a refusal. `overload` is now mostly refused in the client, hence `siege`.
  And the scheduler's counters leave out refusals for a full queue, so the replica's are read.
- **A node "ended unasked" in a rehearsal.** That machine's ephemeral ports began at 16,384, and an outgoing connection had taken the
  node's HTTP port during its restart. The node said so and stopped. Later runs used lower ports.

### What ran on which commit

The store changed twice during the check, so its runs span three states of it. Their table is in docs/internals/fault-tests.md at fa83151. The last state, 6818a7c, had ten
minutes of every fault, the power cuts, the upgrade, the overloads, `syncs` and `purge`. It did not have the 27-minute run, wrong clocks,
`lifecycle` or TLS. A TLS run at 5ea0429 was stopped in its first minute to make room, without a verdict.

These runs also held, and are left out of that table:

| Commit | Runs, with their operations |
|---|---|
| 05d9090 | `upgrade` 1,517,637; `lifecycle` 1,051,808; 23 power cuts 1,364,599; 20 minutes of `away,cut,stop,bulk` 2,688,808; `siege,overload`; `syncs`; `purge` |
| 5ea0429 | `upgrade` 1,546,933; 23 power cuts 1,311,103; `siege,overload` 1,787,958, with 402 refusing spans in order; `syncs`; `purge` |

### Also seen

`bench overload` found a break in the order of shedding that these runs passed (5a72a83 cures it). A node eased off, took hedges, and
then met a full queue again. This check lets a full queue take the first steps at once, so it can't see that.

After a power cut of all three two-core nodes, hardly any request succeeded for 10 to 15 s. With five TLS nodes and the load on four
cores, stopping three of them during a move cost 50 s. No promise bounds this.

The short form took 2 min 24 s on two cores of a busy virtual machine.

## The third check, after fa83151

The guarantees were listed again beside what the runs did, and each product commit was read as it landed. Most of the new code
runs only past some threshold, which a steady 3,000 requests a second never reached.

| Promise or new path | Why no run met it | Now |
|---|---|---|
| Failed writes and syncs, and full disks | Only the simulator had them | `failing`, and a real full disk during the power cuts |
| A slow replica is asked for cached values only | No disk was slow | `slow` |
| Keys with one tag keep their order | Every check was of one key | Tagged pairs, in `rush` |
| Gathered calls, and full pipelines | 48 clients, and pipelines of 8 | `rush` |
| Shared puts | They need nine writers of a key in one loop, and `crowd` has two | `stampede` |
| Refusals for cleaning debt | The garbage stayed under the slack | `debt` |
| Small values are read ahead for a rebuild | One value in eight was small | `rebuild` |
| Paced packets and held acknowledgements | They need nine shards and a slow network | `record --bursts` across two machines. Their kernel has no netem, so this is not a local fault |
| Two old control folders | `seats` allowed one | It allows two |

A fault for a cache that is saved at a clean stop was written too, and dropped when that cache was not built.

### Planted faults

| Build | `--faults` | Result |
|---|---|---|
| A pipeline is ordered by key, not by slot | `rush` | Caught: 160 keys |
| A cached-only read that misses answers with zeros | `slow` | Caught: 87 keys |
| A failed write is taken for a success | `failing`, as first written | **Missed** |
| | `failing`, always ending in a kill | Caught: every disk was known bad, and the cluster never healed |
| A bit is flipped in what is read ahead | `rebuild` | Caught: 862 keys |
| A waiting put is acknowledged at once | `stampede` | Caught: 23 keys |

At first `failing` ended in a kill only half of the time, and in that run never after failed writes. A few reads were refused, but at the end
every key was read correctly. Presumably the cache had kept the values until cleaning or a checkpoint wrote them again. No fault was planted for `debt` or
for the paced packets, and nothing shows from outside that the pacing began.

### What it missed

No run of an unpatched build broke a promise. But four faults were fixed after the code was meant to be final, and benchmarks found
each of them, not this check. Two were breaks in the order of shedding (7a4334a, 3ab2a95). `debt` and `overload` had passed on the code before each
fix: this check lets a full queue take the first two steps within one span, as the docs do, so it can't see a hedge just before the first refusal.
The others were the bound on disk space (99f1d7c), and goodput in a brownout (a693e70), which this check doesn't measure.

### What ran on which commit

All of these held:

| Commit | Runs, with their operations |
|---|---|
| 2f7aa5c | The 21 older faults 2,871,332; the same with TLS 2,248,950; `lifecycle` 1,277,506; `failing,slow` 922,398; `rush`, kills and the dropped fault 819,905 |
| c695833 | `failing` 404,181; `rush,debt,slow` 439,932 |
| c73aeb0 | `upgrade` from fa83151 with `slow,seats,rush,stop` 3,096,544 |
| 6a89352 | 25 kinds of fault 3,144,460; 7 power cuts and 2 full disks 788,943 |
| b672ce9 | `upgrade` from fa83151 with `wipe,kill_all` 1,057,348; six kinds of fault on nodes with pinned shards 1,636,053 |
| 3e3a57b | `rebuild` 907,480 |
| eea0562 | `stampede,kill,freeze` 308,303; the slow network 2,432,205 |
| 4a66b16 | Every fault 4,531,873; with TLS 4,268,483; `upgrade` from fa83151 1,620,697 and from 0.1.0 1,768,706; `lifecycle` 1,150,386; the slow network 2,371,695 |
| 0e985a3 | Disk faults and overloads 4,651,994; `upgrade` from fa83151 1,574,367; power cuts 3,347,088; clocks 723,944; the slow network 2,354,635; `purge`; `syncs` |
| 99f1d7c | Disk faults and overloads 4,462,141; `upgrade` from fa83151 1,583,042; the slow network 2,471,540; `purge` |
| 3ab2a95 | Every fault 4,996,902; with TLS 3,834,940; disk faults and overloads 3,948,905; `upgrade` from fa83151 1,613,134 and from 0.1.0 1,967,785; `lifecycle` 1,240,947; power cuts 3,518,767; the slow network 2,325,938; `purge` |
| a693e70 | Every fault 6,617,081; with TLS 3,823,930; disk faults and overloads 4,210,456; three upgrades; `lifecycle`; `purge`; `syncs`; 9 power cuts and 2 full disks 2,652,754; nodes 4 ms from the clients 2,494,668; a clock that was wrong 26 times, by 4 s to 9 days, 1,277,461 |
| c32388b, since reverted | Six short runs that between them had every fault 7,466,128; `lifecycle` 1,148,013; `upgrade` from fa83151 1,823,352; 5 power cuts 1,706,876 |

Seven runs were stopped within ten minutes of their start, because a fix had landed: four at 0e985a3 and three at 99f1d7c. Their records were not checked.

In the run with pinned shards, up to six nodes shared four cores, each as if it had them alone. The cluster took 125 s to become healthy
under its first load, and 151 s after a join, where others take seconds.

## The fourth check, after 6009581

| Promise or new path | Met by |
|---|---|
| The shards' ports, their redirects, TLS and users | New: 12 cluster clients in every run, and a third of the pipelines and tagged pairs of `rush` |
| Copies from peers enter the cache | `wipe` and the other rebuilds, as the planted fault below shows |
| Commits that a waiting read starts | `away`, `relay` and `freeze` on raced keys, and the power cuts |
| The budget for extra values, which needs two short disks | `slow` and `debt` |
| Calls are handed to a client's loop in batches | `rush` and `overload` |

Nothing shows from outside that the last three paths ran, and no fault was planted in them. The new slot hash decides where data lives, so it was
compared with the released one on five million random keys, with and without tags. None differed.

A stock cluster client sends a redirected write again, which would hide one that had been applied as well. So these clients drop the write,
and follow the redirect with a read.

### Planted faults

| Build | Command | Result |
|---|---|---|
| A command is answered `MOVED`, but runs | `run --faults kill,freeze,resize --seconds 60` | Caught: 1,163 keys |
| The shards' ports ask for no user | `run --tls --faults freeze --seconds 0` | Caught by all 12 clients |
| A bit is flipped in a peer's copy as it is cached | `run --faults wipe --seconds 40` | Caught: 4,235 keys |

### Where the check was wrong

The first run with cluster clients (`--tls --seed 73`) failed on three redirects. The check wanted the slot of a command's first key, but `MSET` and `DEL`
sort their keys, so `race/100` came before `race/98`. No document says which key counts, and cluster clients never mix slots. It now takes any
of the command's keys. The change was reviewed separately, and the same seed and faults then passed.

### Two changed tests

**The client's `LinearizabilityTest`** had taken every successful put to have been sent, which overwritten puts are not. Its first
replacement allowed as many unsent puts as the client itself had counted, and was weaker. 9f8954e also demands that each ends together with a put that was sent.

| Planted fault | Seeds of 200 that failed the first test: old | First replacement | Now |
|---|---|---|---|
| One put in 150 is acknowledged unsent, and counted as overwritten | 200 | 64 | 200 |
| A waiting put is acknowledged at once, and counted | 7 | 2 | 7 |

**The benchmark's rebuild** now sets the lost folder aside instead of deleting it on the survivors' disk. The node starts as empty, and the data,
load and limits are the same, so the store has as much to do. Figures from before and after that change can't be compared.

### What ran on which commit

These runs held at f7c66df, on virtual machines of 8 cores. The power cuts killed the programs and dropped unsynced writes, but tore no block.

| Run | Operations | Faults | Also |
|---|---|---|---|
| `run --seconds 1100 --seed 91` | 8,238,375 | 71, of every kind | Healthy within 94 s of each. 3,015 puts were redirected |
| `run --tls --seconds 0 --seed 92` | 4,527,471 | 47, of every kind | Healthy within 56 s of each |
| `run --seconds 420 --seed 93 --faults failing,slow,debt,rebuild,siege,overload --set partitions=64` | 5,077,152 | 20 | All 992 spans with refusals were in order |
| `run --seconds 360 --seed 100 --faults freeze,cut,relay,rush,resize,wipe --set shards=4 --set shard-port-step=50` | 2,048,707 | 36 | Healthy within 34 s of each |
| `lifecycle --seed 97` | 1,024,317 | 3 | No failure in a planned change |
| `upgrade --seed 95`, from 6009581 | 1,469,621 | 12 | The same |
| `upgrade --seed 96`, from 0.1.0 | 1,749,771 | 12 | The same |
| `upgrade --seed 99 --faults seats,slow,rebuild,stampede --set partitions=64`, from 6009581 | 5,952,822 | 21 | The same |
| `record --seconds 420 --rate 2000 --seed 98 --bursts --shard-port-step 10`, and `check` | 4,599,143 | 13 power cuts | Each cut hit all three nodes, which had `io = buffered`. The clients were on another machine |
| `purge` | | | The puts took the files from 11 MB to 3,575 MB. Within 6 minutes they were back to 12 MB, with no tombstone. No key came back |
| `syncs`, with direct I/O | 2,000 | | None was acknowledged before two nodes had written and synced it |

There, 30,000 simulator seeds from 90,000,000 passed too, and 30,000 from 91,000,000 with `--membership`.
The whole set had also held at b94bfaf with other seeds, and was repeated because the shards' redirects then changed. Shorter runs held at 38f399f and ff1d1df.

This check had missed both reasons for that change: two ports sent a client back and forth during moves (6d35043), and a leaving node kept its
clients until it exited (f7c66df). Its own clients pause between redirects, and are told which node is leaving. Stock clients are not, and `compat/` tests those.

## The fifth check, after 42765c5

That release had passed every run above, and yet nine ways to lose a write or get a wrong answer were then found in it by hand. So this time the
first question for each new fault was whether it fails on 42765c5. Two things had hidden those bugs. The faults stayed inside the documented
model of one lost disk and honest addresses, and the checker asked for linearizability, which is weaker than the promise that a deleted key stays deleted.

| Promise or new path | Why no run met it | Now |
|---|---|---|
| An acknowledged write stands against an earlier failed one | The search let an uncertain write land at any time, and few reached just one replica | A check of its own, and `stray` |
| A link proves its node | Addresses never changed hands | `misroute`, `swap` |
| Garbled tails and read errors cost nothing, and `accept-loss` keeps what remains | Only one disk was ever harmed | `tails`, `unreadable`, `two_disks` |
| One wrong clock at a time | One machine has one clock | `clocks`, through libfaketime |
| A wrong map costs only time | At most two old control folders | `fork` |
| A node that can't store steps aside | Failures lasted seconds, with no restart beside them | `sick`, `hung`, `full`, `all_full` |
| A sealed pair purges | No index was ever short | `full_pair` |
| Orderly stops, and their witness | A stop and a crash seldom met | `rolling`, `tangle` |
| Datagrams, and clients with nothing to batch | Two Java clients carried all | 12 separate clients in every run, `swarm`, `mangle`, `block` |

### Choices

**Failed writes are checked apart from the search.** In the search, uncertain removals are interchangeable, so a state holds only a count. Giving each
a last moment would make it a set. But the new promise needs no search: a read may not show the effect of a write whose error came before the start
of a write that was acknowledged before the read. That is two sorted maps for each key. It misses an undoing that is seen only while the later write
is still under way. The record now tells an `UNCERTAIN` reply from a broken connection, for which nothing is promised.

**A stray write is made by size.** The firewall drops clients' packets of over 900 bytes to two nodes, so the question about the version arrives and the
value does not. TCP goes on retrying, so the value may also reach those nodes after the key has been settled.

**Late datagrams** come from a slow HTB class, since the kernel has no netem.

### On 42765c5

The new faults were run with that release's nodes and client, at 400 requests a second and with 64 partitions.

| `--faults` | Result |
|---|---|
| `stray` | 29 keys were undone by a failed write |
| `misroute` | Requests succeeded with one node. 85 keys lost writes, and 3 deleted ones came back |
| `clocks` | 49 keys expired early |
| `tails` | Not healthy when it was stopped after three minutes |
| `unreadable` | Not healthy after four minutes, when its folder was deleted by mistake. As first written it failed no call, since direct reads go through io_uring, and said so |

The other new faults were not tried there, and no fault was planted for them.

### What it found

No node of this release gave a wrong answer or lost a write. These broke other promises:

| Finding | Evidence | Since |
|---|---|---|
| Sealing was too slow for a stop or a sick disk | In `rolling`, 168 to 284 of 2,048 partitions stayed down, on a quiet machine too. In `sick`, on a busy one, 805 were still unsealed after 17 s | Cured by b9f521a. The same commands then passed |
| Deletes stopped on full disks | In `all_full`, none of 3,000 succeeded in a minute, after values of 4 MiB had arrived as the disks filled | Cured. The same command then passed |
| Growing from 3 nodes to 12 fails a request or two, for large values | See below | A cause is cured, but the failure is too rare to show that it is gone |

`lifecycle` first failed with seed 15, on 8 cores that it shared with another run: two puts of one large value ended uncertain. Lack of CPU was the guess, so at a782a6e it had
such a machine to itself, and the final set's seed. It failed again, by one of some 100,000 operations during the growth. A read of a large value was refused after 1.6 s, with one
replica silent and the third never asked. Thirteen servers on 8 cores are slow, and 230 operations took over a second, but that read had another replica to turn to. It had passed
at f7c66df, at twice the rate. The coordinator now asks another replica for a large value that is stuck. That does not explain the two puts, and the run had
also passed once before that change.

`upgrade` from 0.1.0 failed at bf9a1a7, having passed twice. Four reads through the old gateway found no key, all 50 to 110 ms after SIGTERM to the old nodes. That is 0.1.0's
known bug in stopping (18caffd), which the upgrade step now led users into. Without those four reads the record holds. The changelog has a step for it now, and the test was left
as it is, so it can fail there again.

One bug got past every run: an emptied disk could pass a purging pair's era to the third node, and a deleted key could return. Reading the code found it (a782a6e).
`full_pair` loses no disk, and no other fault fills an index.

### Where the check was wrong

Each of these corrections was reviewed separately.

- **`two_disks`** first kept one node away, so that the third was sure to hold every write. But that one was then sealed, so the two wiped nodes rightly
  rebuilt from it with no `accept-loss`. The load now pauses instead.
- **`full_pair`** wanted half of the tombstones gone. The pair stops once it has room, here at 69% of its index, and nothing promises more. It now wants a tenth gone
  and the index never full.
- **`upgrade`** looked for the refusal of another release in the new node's log. The side that dials logs it, and that node had not yet dialled.
- **`misroute`** counted successes by when they were recorded, from 5 s after the kill. With TLS at a782a6e it blamed a put that had been sent 46 ms before the kill,
  and was recorded 6 s later with the rest of its pipeline. It now goes by when a request was sent, with no grace.

And two were too weak. A second without a failed request does not show that all of 2,048 partitions serve, so `status` is asked too. And `--set partitions=64`
had never had any effect, since `init` ignored that key. All earlier runs that name it had 2,048.

### Changed tests

Every test that was replaced, removed or loosened since 42765c5 was compared with its old form.

Most followed a removed feature or a changed rule, and are as strict. These were weaker, and were mended:

| Test | What it had come to excuse |
|---|---|
| The end of a seed | Any wait for `accept-loss`, in a quarter of the seeds. Now only where a pair has really purged |
| The same | A forgotten removal, even with no old control folder |
| One map a version | Every map after a rebuild |
| `aPurgedKeyStaysGoneWhicheverRunIsLost` | Its rule had moved from the engine to the replica, and had no break there |
| `aThirdThatRunsIsNotMadeCleanByHearingOfThePairsEra` | It passed with its rule broken |

Four checks were narrowed after a seed failed, where the product stayed as it was. Each is a real limit:

| Check | The limit |
|---|---|
| When the simulator may lose the next disk (378d29c, 262b401) | Under a wrong map, `status` can be healthy too early. The guarantees now say so |
| What must survive `accept-loss` (7924778) | A former member's copy is not used, and is then dropped. docs/membership.md says so |
| When the loss is accepted (8619194) | During a fork, the cost that it prints can count a copy that goes unused. The same page says so. This change was first judged as strict, wrongly |
| A garbled free sector (e86f2be) | If a later write is torn at that very sector, it counts as damage |

`FootprintTest` now waits for few runs at some moment within 40 s, where it had looked at the end of them, which is a little weaker. The break for a Raft seat that is no
member standing for election was dropped, since nothing reaches it.

### What ran on which commit

docs/internals/fault-tests.md has the runs at bf9a1a7. At a782a6e, with the same seed, `lifecycle` and `tls` failed as told above, and these held, with their operations:
`crashes` 511,617; `disks` 363,843; `sick` 563,509; `members` 760,243; `stops` 411,199; `network` 719,638; `traffic` 1,263,012; `pressure` 1,919,113; `clocks` 642,294;
`pair` 331,368; the upgrades 435,071 and 458,723; `purge`; `syncs`. A first `tls` run at bf9a1a7 was stopped in its first minute, to take the corrected check.

With d86f0e0's change to the client, but without 5b62949, these held: `lifecycle` 679,545, and 689,908 with seed 15; `disks` 439,863; `sick` 700,838; `members` 794,685; `stops` 569,339;
`network` 830,750; `traffic` 1,408,311; `tls` 1,622,129. At d86f0e0, with `RUN_SECONDS=0`: `members` 625,521; `disks` 261,975.

## The sixth check, after ba88fb7

| Promise or new path | Met by |
|---|---|
| Conditional writes | Twelve callers in every run, `contend` and `leases` |
| A cache that is saved at a stop | `old_cache` |
| Passwords and certificates change while running | `rotate` |
| Unsynced writes are lost, and the network is slow | `power_cut` and `narrow`. Both had needed other machines |

### Choices

**A second search, on keys of its own.** The first rests on each put having its own value and no condition, so an unread put can be dropped. An unread `SET NX` can't:
it makes the next one fail. So the new search runs every command on a model of the key, and keeps the set of uncertain writes that each state has spent. That is exponential, and the load pays
for it: keys move on after 24 turns, and take no more writes once nine are open. Keys that are only appended to need no such limit, since the last read shows the order. They take the crowds.
The model follows docs/commands.md, and the brute-force reference shares it, so only the 35 planted histories and the real runs check the model itself.

**Short texts in the record.** Each character is sent 1, 40 or 2,500 times. So `APPEND` and `IFEQ` work on values of tens of KB, and a failure is still readable.

**A power cut on one machine.** The node is killed, and its ext4 file system is then shut down without a flush. Copying the image file was the other option, but the kernel may write to it during the copy.

### Planted faults

| Build | `--faults` | Result |
|---|---|---|
| Receipts are not looked at | `contend` | Caught: 24 keys |
| A promise binds nobody | `contend` | Caught: 15 keys |
| Files are not synced | `power_cut` | Caught: every disk was known bad, and the cluster never healed |
| A value with an expiry is not pinned | `contend,freeze`, with 37,364 conditional writes | **Missed** |
| | `leases`, with 1,781 | Caught: 21 keys |

Half of the steady lives are under 40 ms, and the guess was that this would do. But a read must fall between the expiry and the commit, and the value must be seen again afterwards. `leases` aims at that.
No fault was planted for `old_cache`, `rotate` or `narrow`.

### What it found

A `GETDEL` or `SET GET` of a value over 256 bytes could end as uncertain with no fault at all, and the value was then lost to its caller. It had raced with a write, and was answered from its
receipt, which left such a value out. 11936da keeps it.

The first full run, at 2fe1da8, shared 32 cores with a build and simulator sweeps, at a load average of 90 to 180. Of its 19 sets, 12 held. The others:

| Set | What happened | Cause |
|---|---|---|
| `lifecycle`, `crashes`, `rotation` | Requests timed out in planned changes: 52 in `lifecycle`, nearly all conditional writes | Plain puts took up to 1.5 s too, and a conditional write took 1.5 to 2.5 times as long at the median. Whether rival proposers add to that was not measured |
| `sick` | Requests still failed a minute after a restart | The node took over 20 s to start, and was serving again at the limit |
| `disks` | `accept-loss` refused to act | A node that had just started did not answer it in time. The run ended there, with no last reading |
| `stops` | A value was read 402 ms after its expiry, where the check allows 250 | One node was away, and puts stalled for a second just then. By the code, a late answer makes a peer's clock look behind by its delay. The guarantees allow late expiry. The bound stays |
| `rotation` | A node stopped at its start | The check's fault: see below |
| `network` | No verdict | The first search did not end, with up to 35 overlapping writes of one key. Without the 244 keys that had 14 or more, the record holds |

A fix for full disks then landed, so all sets ran again, with the same seed and limits but with cores of their own. docs/internals/fault-tests.md has that run. It does not show that the product copes with such starvation.
Shorter runs on the same busy machine had failed `lifecycle` twice and `rotation` twice, by timeouts and by the lost answer above. `crashes`, `disks`, `members`, `contention`, `power`, `clocks`, `network` and `upgrade-2` held in theirs.

### Where the check was wrong

- **`rotate`** went on while a node was still starting, which then read the old certificate and the new key. The procedure says to wait until all use each delivery, so it now waits for `healthy`. This was reviewed separately.
- **The new search did not end** on a record with no last reading. It now gives up, and fails that key.

### Changed tests

Every changed test, and the simulator's checks of `accept-loss`, convergence and expiry, were compared with their form at ba88fb7. Three had become weaker, and were mended:

| Check | What it had come to excuse | Mended by |
|---|---|---|
| The simulated operator lifted a cut before `accept-loss` | Any loss that is accepted beside a node that runs but is cut off | e938c25 |
| It added a node whenever a removal asked for one | A wrong refusal in a seed with no fork | e938c25 |
| What must survive `accept-loss` | Losing any key that had an open record | b2c0c19 |

That last check also takes a node's own word that its disk is bad (e917838), which is a little weaker. The benchmarks now wait for the filling's repair before a scenario (0101389), so they start with less
background work, and figures from before and after can't be compared.

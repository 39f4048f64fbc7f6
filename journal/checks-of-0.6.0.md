# Checking 0.6.0 before its release

## A record of clients' calls

**In 14 million answers and 32 faults, no acknowledged write was lost and no answer was wrong.** The fault sets found [one outage](#an-outage-after-a-wiped-disk-and-a-restart). **`rolling` still fails requests, and 20 of the 25 sets were not run.**
A checker (a model), which wrote none of the product, made this check and ran the sets. It had a few cores of a virtual machine of 32, whose load was often over 100, and whose host withheld up to 25% of the CPU.

### The promises, and how each was checked

`sudo JAVA_HOME=... faults/independent/volume/run DIR` starts a primary and a standby of three nodes each, a mirror and a gateway. Every node has an ext4 file system of its own.
Calls go through two Java clients, the gateway and the nodes' Redis ports. One Java call in 31 has only 25 ms, so that many writes end uncertain. The record has each call's start, end, outcome and a digest of its answer.

*Owned* keys have one writer at a time and many readers, so their states have a known order. *Shared* lists take appends from many callers, singly and in transactions, and their last contents give the order.

| Promise | Of | Check |
|---|---|---|
| An acknowledged write survives the loss of any one disk | The brief | Every key is read at the end, and old ones throughout |
| A read gives the last acknowledged write or a newer one, and never goes back | The brief, the guarantees | Each read must fit a state that is not below any write or read that had ended before it |
| Nothing returned was never written | The brief | Each value is new, and a digest of 32 bits and the length covers all of it |
| A deleted or expired key never returns | The brief | Absence is a state like any other. Keys are retired, and read for the rest of the run |
| A refused write is never read | The brief | Its state explains no read, and its token is in no list |
| A failed write can't undo a later one | The guarantees | Its state ranks below the next acknowledged one, plain or conditional |
| Conditional writes are linearizable, and apply at most once | The guarantees | `GETSET`, `GETDEL`, `SETNX` and `IFEQ` must find the owner's last state. Each append is in its list once, at the length that it answered |
| Transactions are strictly serializable, and whole or absent | The guarantees | `MULTI`, scripts, `MSET`, `MGET` and Java's forms. Owned groups must be read at one state. On shared lists, the graph of writes and reads must have no cycle, and give each call a moment within its span |
| Collections are linearizable | The commands | Hashes, sets and sorted sets of up to 100,000 members and 2 MB are read whole, by member, by size and by rank. Each write's count is compared |
| A value expires on time, and a renewal finds it absent or nobody does | The guarantees | Lives of 40 to 600 ms, to within 11 ms for `PXAT`. Half are renewed just as they end |
| A scan lists what exists throughout, and no later read goes back on it | The guarantees | Each scan is a long read of every owned key |
| The feed gives each key's latest state, in order, and only what a read could return | The feed | A named consumer resumes every 20 s. Its events are reads, and its copy must equal the cluster at the end |
| A standby holds only states of its source, and never goes back | The standby | Its reads are checked among themselves, key by key |
| A planned switch loses no acknowledged write | The standby | The run ends with a switch under a light load. Both clusters must then be equal, and pass the final reads |
| The copies become equal and readable by themselves | The guarantees | `status --check` must pass within 150 s of each fault, with no operator |

This record does not check `WATCH`, pipelines, backups, publish and subscribe, TLS, latency or the order of shedding. `faults` has checks for all of those but publish and subscribe, and latency.

A run has 18 faults:

- **Processes.** A kill, pauses of up to 8 s, two nodes down in turn, and a wrong clock.
- **Power.** A cut of all nodes, and one of all but one, whose disks had stalled.
- **Network.** A node that is cut off, half of the links lost, and 15% of datagrams lost.
- **Disks.** One wiped, one put back to an old copy, one hung, one full, and one whose every call fails.
- **Members.** A join beside a kill, and a removal beside a pause.
- **The standby.** A power cut with a kill of the mirror, and a wiped disk.

### Results

| Source | Seed | Cores | Answered | Refused | Uncertain or unanswered | Answers a second, median and peak | Broken |
|---|---|---|---|---|---|---|---|
| db1ab5ca | 1 | 6 | 3,212,979 | 70,478 | 6,989 | 4,416 and 19,764 | None |
| 063db99d | 3 | 8, and 14 after four minutes | 10,756,588 | 113,367 | 4,396 | 25,833 and 80,489 | None |

The second run is the repeat after the last fixes. The product's source changed after it only in the commands `export` and `import`.
Its time allowed the first 14 faults. It lacked the removal, the standby's wiped disk, the loss of half of the links, and the power cut beside stalled disks.
Most calls were plain reads, which it also sent in bursts. It had 531,077 acknowledged writes of owned keys, of which 33,874 were to groups and 1,903 to large collections.
It also had 32,561 appends, 14,698 expiries, 339,179 events and 108,543 reads of the standby. In both runs the switch succeeded, and both clusters and the feed's copy ended equal.

The first run had 238,703 acknowledged writes of owned keys, of which 26,052 were to groups of keys and 5,938 to collections of over 5,000 members. It also had 19,072 appends, 21,800 expiries, 155,595 events and 262,907 reads of the standby.
Its cores were full, and the mirror gave way. It copied only about 150 changes a second, and finished its first copy only when the load was paused.

**The check notices wrong answers.** After each run it plants 13 kinds in the real record, one at a time, such as a stale read, one stale key of two, a lost append, a refused write that is read and a standby that goes back. It noticed all 1,965 in the first run and all 2,088 in the second. Only 7 of those were lost appends.
When all three disks were put back on purpose, with `--faults all_disks_go_back`, 134 groups of keys failed, with stale reads among them.
Two earlier tries of that, on two busy cores, never became healthy after the first power cut, and so did not reach the fault.

### Fault sets

The seed was 70113. Except in `rolling`, the JVMs ran without the optimising compiler, to spare the cores. They had six cores, unless the table says otherwise. No run that ended lost a write or gave a wrong answer.

| Set | Source | Operations | Result |
|---|---|---|---|
| `rolling` | db1ab5ca | 255,694 | **Failed, and stopped** after nine minutes, in its third step. Eleven JVMs filled the cores, and 1% of calls failed while all nodes were still of 0.5.0. The checker's own trial shared the cores for four minutes |
| `rolling` | 063db99d | 90,148 | **Failed, and stopped** after four minutes, in its first step. On ten cores it reached 600 of its 1,500 calls a second. 1,305 calls failed before the upgrade began, and over 500 in that step |
| `contention` | db1ab5ca | 987,864 | **Failed,** beside another set, by [the outage below](#an-outage-after-a-wiped-disk-and-a-restart) |
| `contention` | fe551524 | 1,539,292 | Held, alone. It had the same outage, but a second without a failure came in time |
| `disks` | db1ab5ca | 1,061,759, mostly failed | **Failed.** `strace` did not let go of a node that had ended, and held the test up for eleven minutes. The test now kills it. The nodes then took over five minutes to become healthy, beside another set, a build and a script |
| `disks` | 063db99d | 212,972 | **Stopped** when its time ran out, on three cores and later ten. It had healed after `unreadable` and `two_disks`, and begun `tails` |
| `sick` | db1ab5ca | 371,858 | **Failed,** on the same crowded cores. Three of 2,048 partitions were still being fetched five minutes after the first fault |
| `sick` | fe551524 | 1,165,005 | Held, alone. Each fault took 65 to 102 s to heal |
| `syncs` | 063db99d | 2,000 | Held |

fe551524 has the cures of the chain. Its runs had the same seed, but more CPU, so they don't show that the cures mended anything.
In the two slow recoveries every node reported that background work was at its floor. The cause was not traced further.
The three stopped runs have no last reading, and their records lack the calls that were under way, since a call is recorded when it ends.
The checker flags five reads in the two of `rolling`, whose writes are missing, and one of an absent key in that of `disks`. All six are from a record's last 0.6 s, so the cut explains them, though the records can't prove it.

### An outage after a wiped disk and a restart

In both runs of `contention`, one node was wiped and a second was killed a second later. Some partitions then refused conditional writes, and reads of expired keys, long after `status` was healthy.

| Seconds after the faults, in the second run | 40 to 80 | 80 to 100 | 100 to 120 | 120 to 140 |
|---|---|---|---|---|
| Conditional writes that failed | 36% | 11% | 5% | 2% |

`status` was healthy after 90 s. In the first run that took 123 s, and the refusals went on for another 65 s, until the load ended.
By reading the code, a replica forgets the results that a lost disk may have held only once it is whole and has pulled from both peers under the new fence (`Lapse.tick`).
Those pulls are background work, which was at its floor, and `status` does not wait for them. With 256 partitions and a light load, the refusals ended within 4 s on both builds.
It is not cured, and is a [known issue](../docs/known-issues.md).

### What is left

These sets were not run: `lifecycle`, `standby`, `crashes`, `members`, `twins`, `stops`, `network`, `traffic`, `pressure`, `tls`, `rotation`, `power`, `leases`, `clocks`, `pair`, `purge`, and `upgrade-1` to `upgrade-4`.
On this machine a set filled over three cores, and took 12 to 16 minutes. `rolling` and `disks` have not reached their ends on this release.
So it is not shown that planned changes fail no request in `rolling` and `lifecycle`. That needs more cores, or quieter ones.

## Aimed scripts

**They showed two wrong answers and one outage on real processes, and each script passes since its cure.** A tester (a model), which wrote none of the product, read the newest code and aimed at it.
The scripts ran on two to four cores of a busy machine, so only answers were judged. They are not in the repository.

### What they showed

| Find | History | Before | With the trigger left out | After |
|---|---|---|---|---|
| **An expired key returns.** Only the simulator had shown it | The third is down, and the home alone syncs a `PERSIST`. The pair crashes. The home starts from a snapshot and can't call out. The third returns, the snapshot stops, and the real disk is back | db1ab5ca: 12 of 12 keys, in 2 of 2 runs | None, if the snapshot fences or no `PERSIST` is sent | 61ee590b, ff23647e and 09a126bc refuse those reads, in 4 of 4 runs |
| **The first cure of that refused changes until the third was back** | The third is down. A pair of 0.5.0 and 0.6.0 restarts once, 3 s apart. The old node takes on what the new one stranded for it, and lists it back | 61ee590b: 25 and 116 of 200 keys, in 2 of 2 runs. A pair of 0.6.0 that restarted twice left 14 | None in 9 rounds without that cure, or in 10 single restarts of a pair of 0.6.0 | None in 16 rounds, on ff23647e and 09a126bc |
| **An export's late batch overwrites a write from after the cutover** | A batch is held on its way to a Redis primary, whose host name then passes to its successor. The first later rejoins, and is promoted | af7208c7, which noted servers by address: 2 of 2 runs | The cutover refuses if the successor has another name | bb311a33 notes the `run_id`, and refuses in 2 of 2 runs |

The outage had been judged rare by reading, and came at the first try. With 256 partitions that fence in turn, some are always at the bad moment.
In one of the 16 later rounds, changes were refused for 27 s, with three clusters on four cores. They took under 3 s when that run was repeated alone, and at most 6 s in all other rounds.

In 13 more rounds the pair crashed within 5 s of the third's death. Three of those caught it while it was sealing. No key then refused only changes.
Keys waited for the third if the seal was not ready. A pair with a node of 0.5.0 was not ready after 2.8 s, with the cures or without, and was after 4.3 s.

### What gave no wrong answer

| Promise | Check | Faults | Size | Source |
|---|---|---|---|---|
| A change is applied once, in order, and never if refused | [The earlier check](chain-tried.md#random-faults), twice | A roll through `upgrade finish`, a snapshot, three wipes, and nine lesser faults | 12,006 appends, 7,389 mixed calls | 09a126bc |
| A refused command is never applied, a slot's commands keep their order, and `EXEC` is whole and guarded | Four floods of pipelines through a gateway and a node, on 300 to 3,000 connections | Stalls of 0.2 to 2.4 s, of the gateway, nodes and disks | 324,746 answered, 3,073 uncertain, and 770,653 refused, of which 50,821 had waited too long for room | e2bd1c67, 6d3d0381 |
| Java's `Transaction` is atomic, and its watches guard it | Transfers with receipts, `RENAME`, parts that fail, and write skew, with timeouts from 8 ms | Three kills, a wipe, pauses and lost datagrams | 6,302 answered, 4,762 refused, 322 uncertain | 09a126bc |
| `import --follow`, `export --follow`, incremental backups and `restore` copy collections exactly | 15 collections of up to 8 MiB swell and shrink. Each side must equal a model, with binary names, extreme scores and expiries | Five kills of nodes and three of followers, two pauses and a wipe | 6,479 writes, 1,193,025 members compared | 61ee590b |
| A full index loses nothing | Hashes fill an index of 2 MiB, and go on changing. Each pair of nodes must then agree with a model | Two kills, a wipe and a restore, in each of two runs | 10,868 writes, 3,351 refused, 375 uncertain | 09a126bc |
| A copy with several fetches under way is complete | Once all is healthy, the other two disks are wiped | 21 kills, pauses and cuts, during two catch-ups and a rebuild | About 22,500 keys in each | bb311a33 |
| No message is lost while nothing fails, and counts are exact | Plain and sharded channels of the same names. A subscriber that doesn't read must be closed, with no gap before that | Three nodes join, and the three founders are removed | 94,380 messages, 330,068 deliveries | 09a126bc |
| A reader can't publish, and a removed user hears no more | By command, script and transaction, over TLS | None | Nine attempts, and one removal | 09a126bc |
| The warm-up touches no data | A node's files are compared, and a subscriber listens for strays | Three kills and a stop during it, and a peer's wipe | 2,200 keys | 09a126bc |

A returning node whose index is full needs room for a second copy of each large collection that it fetches. Where six collections filled the index, one partition stayed behind until they shrank. With 24 it caught up.

### Not tried

- A lost entry that is its slot's switch from rounds. Only the simulator shows that history and its cure.
- When a flooded port refuses, and how much it serves.
- A collection of 64 MiB, a Redis Cluster as source or target, the Java subscriber, and a gateway's warm-up.
- Real power cuts. Kills, stalled disks and an emptied `/dev/shm` stood in for them.

## New seeds

**No seed showed a lost write or a wrong answer of the product's.** They ran from 9400000, at idle priority on a crowded machine, with the protocol and the simulator of eac5c7f0.

| `sim` | Seeds | Failed |
|---|---|---|
| Plain | 20,000 | 0 |
| `--conditional` | 20,000 | 1 |
| `--membership` | 2,400 | 1 |
| Both | 2,400 | 0 |
| The standby's, plain | 30 | 0 |

The aim of 20,000 in each mode was missed in the last three, for lack of cores. The standby's other two modes ran only the suite's six seeds each.

In seed 9419004, with `--conditional`, a tombstone is never purged. A clock that was five hours fast had lengthened a consumer's hold by that much, as the rule for a disputed time demands. The consumer then always lagged by more than its `keep` of 147 ms, and such a report changes nothing, not even the hold's era.
It should raise the era and leave the end. That is not built, and `HoldScenariosTest` expects the failure. Seed 9401061, with `--membership`, ends with such a hold too.

Earlier that day, 8,000 seeds with `--conditional` and 1,000 with both flags ran on 61ee590b's protocol. One showed [stranded results that never ended](chain-lost-entries.md#what-it-costs), and two [a mistake of the simulator's](bugs/simulator-misjudges-a-transaction-and-two-waits.md). Both are mended. So is the one failure of 300 of the standby's seeds.

Of 341 breaks near the last cures, 332 were caught and 8 were known misses. The last, of `Eras.purgedUpTo`, went unnoticed before the cures too, and is now listed as a miss.

## The upgrade, the formats and the archive

**The roll, the way back and every released format held.** An engineer (a model), which wrote none of the product, ran these on two to four busy cores. They judge answers, and no times.

### A secured roll

A script followed [the manual](../docs/upgrading.md) from 3d19cda5 to db1ab5ca, went back, rolled again and finished. It then tried to start 0.5.0 on a folder, which refused, and killed a node.
The three nodes had TLS, users, 20,000 keys, a standby and a named consumer. The JVMs ran without the optimising compiler and the warm-up. Two earlier starts were given up, since the cores were too full.

About 130 calls a second came from both releases' Java clients, from a gateway of 0.5.0, from one that was rolled, and through the nodes' Redis ports. All shared their counters: strings, hashes of 2 and 2,002 fields, sorted sets, sets and scripts.
Each had to give every sum once, in the order of time, and never more than the increments that had begun. Other keys had one owner, which set, swapped, deleted and read them. Transactions on two keys began at the finish.

| Check | Result |
|---|---|
| 136,297 answers | None was wrong |
| Calls that failed | One was uncertain while a node was stopped, and two got no reply at the kill. A gateway of 0.5.0 refused 55 transactions on two keys, as it must. No Java call failed |
| The standby, whose mirror changed its release three times | Equal. Each mirror went on from the other release's checkpoint, without a new copy |
| The consumer, which changed with it | Equal, with no `relist` after its first |
| A backup of 0.5.0 with two successors of 0.6.0 | Equal once restored |
| A backup from after the finish, restored by 0.5.0 | All 20,286 keys were restored. The script's comparison ended at a refusal, so their values were not compared |

This roll was not repeated after the cures, which changed no saved format. `RollingUpgradeIT` rolls the last code.

### Released formats

`ReleasedDataTest` opens the folders of data formats 1 to 5 and of cluster version 4, their feed cursors, and backups of formats 1 and 3. Format 2 has no file that a release wrote, so `BackupFileTest` writes its own.
The two backups in `0.5.0.zip` were restored by hand, and five answers were checked.

`0.6.0.zip` is new. It has the entries of chains, a transaction, collections in pages, and a backup with a wide collection. It was written by cffe7068 merged with fe551524, which has the cures.

### The README and the archive

At e1b2968a, the README's commands worked in a fresh clone, and from the archive of `bin/release` in a folder with a blank in its name. No link in the archive's pages lacks its file.
The launcher, the nodes, the POMs, `deploy` and the docs all say 0.6.0. The Docker image, the systemd unit and the Kubernetes manifest were not run.

The cluster of `up` served `bench load --keys 30000 --rate 1500 --seconds 110 --preload --preloaded --read-back` while one node was killed, lost its folder and was rebuilt. No answer was wrong and no call failed, and all keys were read back.
The README's three lines of Java were not run as they stand.

### The cases that were reported against earlier releases

**Only 53 of the 134 were started, since the cores were too few. Of those, 47 passed and six gave no verdict.** None showed a lost write or a wrong answer.
The seven cases of this release's first fixes began on db1ab5ca. The rest ran on code with the cures, without the optimising compiler and the warm-up, and without their controls. Those about lost writes and wrong answers went first.

| Case | Result |
|---|---|
| A write that changes nothing is undone | None of 12,944 was, in all twelve kills. The limit of ten minutes then ended its last wait. Two earlier runs and the control saw none either, but gave up when a node took over 60 s to heal on full cores. With the cores to itself, that took 11 to 14 s |
| A snapshot after an escrow | Its script no longer fits `Scene`. Mended, it passes, and so does its control |
| `status` misses a hot key | **Failed once,** on cores that a build and another cluster filled, and passed on emptier ones. A key's heat fades in seconds, so a slow `status` would explain it. That was not proved |
| The other four of the first seven | Passed, with their controls. One used Kvrocks 2.14 |
| A damaged disk beside a snapshot | Its script waits for `accept-loss a1 c1`, and `status` now names only c1. Mended, it keeps all 300 writes with either form of the command |
| One fast clock skips `EXPIRE GT` | `init` timed out beside a build. It passed in a second run |
| 38 others | Passed |
| `accept-loss` skips a copy that it counted | No verdict. The command rightly refused and named the silent node. The script's wait then ended just after the repeated command, before the keys were compared |
| Deletes purged too early; a swamped cluster; wrong passwords; the recipe for money; a refused `WATCH` | No verdict. Each failed to set up, or timed out, on full cores |

### Stricter tests

- The limits of scripts and of transactions are checked before and after `upgrade finish`. The two differ only as the manual says.
- Eight scenarios that ruled out snapshots now run with the default too. In two of them the leap ends the request, so they require that it is uncertain and not applied.
- `FullIndexScenariosTest` tests the cure of the deadlock in purges (R12). It fails in five seeds of five with the cure undone.
- `StandbyRun` repeats a switch at most twice.

### What is left

The other 81 cases, the six without a verdict, and a secured roll on the last code.

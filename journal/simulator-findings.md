# What the simulator found

Seeds replay only at the commit that they failed on, so each finding also has a scenario or a check of its own.

## In the product

| Symptom | Cause | Cure | Now guarded by |
|---|---|---|---|
| A value with 12 hours to live was gone in 0.7 s, with one wrong clock (membership seed 183 of the first 600) | With the third member's clock unknown, the "median" is the lower of two. That is the safe side for expiring, and the unsafe side for starting a relative life | Two bounds. Pongs echo the ping's time, so a peer's clock is known as an interval. Lives start at the median of the upper ends, and end by the median of the lower | `aSlowClockDoesNotShortenALifeWhileTheThirdClockIsUnknown` |
| A key that was renewed in time was read as absent (seed 188) | A replica that missed the renewal expired the old value later. A slow read returned that tombstone, because two replicas held "it or something newer". That is right for a write, which can be ordered anywhere within its call, but an expiry can't come before its time | An expiry's tombstone is returned only if two replicas hold exactly it. R3 and R7 as written allow the bad read | `aValueThatWasRenewedInTimeIsNeverReadAsExpired` |
| Two placements had one epoch, and a move never ended (membership seed 335) | A Raft seat that had been removed restarted, took a log that left it out, and stood for election. MicroRaft 0.9 counted its own vote, so one real vote of three made it leader, and it overwrote committed maps | A seat that is not in its own newest configuration sends no vote request | The check of one leader a term |
| Tombstones stayed for ever (26 of the first 600 membership seeds) | A rescan cleared the cursors that purge proofs rest on. With that cured, 14 still failed: it also pulled back tombstones just purged here, under new sequence numbers | A rescan is an extra pass that moves no cursor and takes no tombstone for an absent key | Seeds that rescan every 0.7 s |
| A node was sealed out again 7 ms after it had caught up | The others judged its silence by their own links to it, which were still waiting to redial | Silence counts from the start of the term, which every member took part in | `aNodeThatHasJustReturnedIsNotSealedOutAgain` |
| A partition waited for an operator although disks were lost one at a time (seeds 7022530 and 7051892 at 3218eb9) | A rebuilt copy called itself whole while its disk still said "known bad". Another disk was wiped on that word, and the first node crashed before the write landed | `status` waits for that write | `aRebuiltCopyIsCalledWholeOnlyOnce...` |

The Raft bug did visible harm in one seed of several thousand. It surfaced a second time by accident: the replay test failed,
because one process ran with `-ea` and the other without. MicroRaft had asserted that it had a second leader, and swallowed the
error. That was in one of only 40 seeds. My first guess had been an iteration order. The lesson is that a protocol's own
invariant, checked on the wire, is far more sensitive than the harm it leads to.

### Healthy too soon

At 7b1cd76, seeds 119419 and 223544 had two Raft leaders in one term, and membership seed 207394 stopped mid-move. Each lost two
or three control folders within seconds, though each node's *data* was whole before the next loss. In the first, all three were
wiped within 1.2 s and two came back as old copies, so no disk remembered the later terms.

The first response, 66ddda5, took this for the simulator's mistake and stopped it from rolling back one control folder after
another was wiped. That was wrong. The promise is one disk at a time until `status` is healthy, and `status` looked only at data,
so an operator who kept the rule could have done the same.

Now each node reports its seat, and `SeatCheck` withholds health until the group has healed. It goes by the newest log among the
reports and not by the leader's word, since a cluster with no leader can be healthy. The restriction is gone, and the simulator
asks `SeatCheck` before a second node loses its control folder. Shards still wait only for the data, which is harsher than the
promise. With this change applied to 7b1cd76, the three seeds pass, and each spares a control folder at least twice. Raft is no
stronger than it was: what changed is that the operator is told to wait. Raft was [made stronger later](map-raft.md#two-lost-control-folders), and seeds
now lose two control folders at a time.

### Healthy too soon, under a wrong map

`status` checked that each node had as many whole replicas as the map gave it. A leaver that has not heard of its handover passes that, so the cluster was healthy
while its successor, which the map hid, was down. The seeds had been made to look inside the replicas instead (378d29c), which no operator can.

Sending every placement in every report would be exact, but is 2,048 entries a node. Trusting each node's comparison with its own map misses forks. So a report carries
one sum of hashes over its whole replicas and their members, and the command works out the same sum from its map. The seeds now also run the real `status`, and lose the next
disk as soon as either it or their own view allows.

### One file under two names

At 2fe1da8 one of 102,000 plain seeds, 70040712, waited for an operator after only one node was wiped. The other bad disk had really lost data, and the engine had done it.

On a full disk the engine [reuses files by renaming them](full-disk.md#no-free-byte). One process renamed `log-2` to `log-49`, and was killed. The next renamed that to `log-55`,
with no sync of the folder in between. A power cut kept only the second rename, so `log-2` and `log-55` were one file. Each name became a blank: one took cleaning's values, and
the other a run, which overwrote them. The names were reused again, until a start found a segment of the log's tail with the wrong label. Calling that damage was right.

| Option | Why not, or why |
|---|---|
| Let the simulated disk keep a rename only with those before it | A journal keeps that order. But `Disk` promises none, and nothing asks users for a journalled file system |
| Sync the folder once at each start | It covers this seed, but leaves each caller to show that it never renames twice |
| Sync the folder before every rename, until that succeeds | Chosen. It is one place, and costs one sync for each reused file, only on a full disk |

Control files are safe as they are: each draft is renamed once. The simulated disk now checks at every power cut that no file has two names, since the harm shows late and rarely.
Seeds seldom get that far: with the check and without the cure, 1,500 passed. So the guard is `crashesAndPowerCutsOnAFullDiskLoseNothing`, which failed under all five of its seeds.
A single rename is still taken to be atomic across a power cut. That was not tried on a real file system, with a journal or without.

## In the simulator

These failures were the simulator's own.

| Failure | Why the product was right | Change |
|---|---|---|
| A partition waited for an operator after one wipe | Another node's reads were failing at the time. It can't tell that from damage, so two disks were bad | Failing reads spend the budget of one lost disk |
| The last write was refused as "disk full" | It came within 100 ms of the space being freed, before the store had looked again | The end of a run waits for one tick of the engine, and for the flag to clear |
| A drain never ended | A node was given up meanwhile, which left two to hold three copies | The end of a run adds a node if fewer than three are staying |
| `accept-loss` was said to lose a value (seed 482 at 804605a, with conditional writes) | The write had failed, and the only log file that held it was gone. Its entry was still in the index | `Remains` demands a value only from a disk that can still read it |
| A scenario passed with R2 broken | Its damaged value was served from the cache, and it accepted either outcome | It restarts the node first, and demands a refusal |

## How it is built, and why

- **The checker sees only what clients saw.** Checking the order of versions would be linear in time, but would trust the very
  mechanism under test, and would have passed the renewed key above. The search stays small because values are unique and
  unknown deletes are interchangeable. It agrees with trying every order on 30,000 random histories.
- **Each seed uses about half of the kinds of fault,** and some are aimed: they drop or hold one kind of message, or strike a
  node just after a step of a fence or a move. I did not measure uniform faults against this.
- **Outside the fault model, only losses that show are injected.** A tenth of the seeds wipe shards freely. Those must refuse
  rather than guess, and must recover once the loss that their status names is accepted. Two old copies can't be detected, so no
  seed has them.
- **Membership seeds run four times slower in virtual time,** since elections and moves take seconds whatever the settings.

## Sweeps once seeds could fork the map

Each sweep had new seeds. None gave a wrong answer within the fault model.

| Commit | Plain seeds failed | With membership | What failed |
|---|---|---|---|
| 7c7b48c | 5 of 20,000 | 10 of 16,000 | A seed link that had reached its own node; a store that stayed "hung"; old maps kept; crashes in Raft on a forked log |
| 378d29c | 0 of 50,600 | 11 of 101,200 | Four faults of the map and of a leaver. Seven were put down to the checks or the simulated operator, which were changed |
| c75d0a0 | 0 of 101,200 | 3 of 101,200 | A leaver that forgot its handover, twice; the simulated operator |
| a782a6e | 0 of 101,200 | 3 of 101,200 | A removed node with a rival map; two wipes that the loss budget took for one; `accept-loss` during a fork |
| bf9a1a7 | 0 of 101,200 | 3 of 101,200 | A move whose members were all removed (5b62949), and the two below |
| d86f0e0 | 0 of 46,000 | 1 of 46,000 | Seed 8600214: after old control folders, `node remove` is refused for ever, since it would leave two nodes. See below |
| b32af83 | | 3 of 80,000 | Below |
| e917838 | | 1 of 90,000 | Below |
| 7b91629, with the change of 4571cfb | 0 of 102,000 | 0 of 102,000 | |
| e938c25 | | 1 of 102,000 | Below |
| aad1bdd | | 0 of 102,000 | |

A clean sweep has twice been followed by one that found something new, so about 1 in 100,000 is still to be expected.
The one revival of a deleted key in this work, [after a pair's purge](purging-as-a-pair.md), was found by reading and by no seed.

| Membership seed | Cause | Cure |
|---|---|---|
| 6592314 at bf9a1a7 | After `accept-loss` two sets of members ratified themselves | [A canvass, and a total order](rival-members.md) |
| 6540711 at bf9a1a7 | Two control folders went back to a map whose other members were gone. Four of the six seeds waited to join it, so `SeedPoll` refused the `node remove` that would have let them | A command drops the seeds that say they are in no cluster, if two remain. Two strays could already outvote one silent seed, so that is no weaker. Silent seeds still count against, and clients keep the strict rule |
| 8600214 at d86f0e0 | The product was right. A fork had forgotten A's removal and brought back three drains, so two nodes would have stayed. The command said "add one first". The simulated operator adds nodes only once no command is open, so it waited for itself | It does as it is told |
| 12110758, just before d2f2acb | B's only copy of a value was damaged while A was known bad. A could not catch up without the value, and B could not give it up until A had. That is two bad disks, but `status` said only "fetching values" | B knows exactly when this is so, and asks for `accept-loss`. Marking B bad would have been less code, but stops the whole partition for one key |
| 32236315 at b32af83 | The leaver counted C's pledge, and promoted the newcomer unheard. C was then rolled back, forgot its pledge, and went on with A. The newcomer took those two for an abort and gave up its copy, so one bad disk needed an operator. No write was lost, since C could not fence past the leaver | The newcomer needs two whole members, or answers from all three. My first cure had only the former, and hung 0.2% of seeds: members can't become whole past a pledged leaver. A pledge that is still in flight across a whole rollback can yet cost an operator; no seed has reached that |
| 32226570 at b32af83 | A node held a false placement that it could never act on, and so ignored the map's members, which needed it to fence. The canvass had brought this in | It gives way to any placement with its own map's members |
| 42103972 at e917838 | The last copy was on a node that the map had forgotten, so `accept-loss` did not ask it | The command asks its seeds too. A node in neither list can't be asked |
| 82204083 at e938c25 | A rebuild missed a join. A delta can't drop a member, so followers made a second map of that version | Such a map is sent whole |

Four more kinds were the simulator's own. Its check of `accept-loss` counted the copy of a removed node that was cut off for good, which the command names as unheard
(0.2% of seeds at 2bd2a7c). Mending the cut first hid that case altogether, so the check now leaves out just that copy. It judged a lone survivor's disk by a standing from before the damage (22203550). And its operator went by the map of a node that was given up
(32226577), or overlooked one that lingered (22100235).

Seed 5583125 at a782a6e lost a key to `accept-loss` during a fork, with all three disks bad. It now [pulls from removed and former members](accept-loss.md#copies-outside-the-members).

## The last two sweeps

| Commit | Plain | `--membership` | `--conditional` | Both |
|---|---|---|---|---|
| 2fe1da8 | 1 of 102,000 failed: 70040712, above | 0 of 102,000 | 0 of 24,000 | 0 of 24,000 |
| 556ba86 | 0 of 103,020 | 0 of 103,020 | Not swept | Not swept |

Two of the conditional seeds first had no verdict: the search for an order overflowed its thread's stack, and the summary said only "199 passed, 0 failed". Their ranges passed whole on another machine.
The workers now have larger stacks, and the summary counts seeds without a verdict.

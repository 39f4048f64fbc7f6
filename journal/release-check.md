# Checking 0.4.0 before its release

`faults/all` had not been run whole since 0.3.0. We ran it, opened every released format, followed the upgrade's runbook, and ran the product as a new user would.

The machine had 32 cores, and other work kept its load average mostly between 150 and 550. That is a fair test of safety. It is a poor one of "planned changes fail no request", and none of latency.

## Every set, once

At 56234b2b, with the new seed 40417 and the default lengths, 17 of 24 sets held, in 25,959,043 operations and 278 faults. The table has each set.
No write was lost, and no read or event of the feed was wrong. The seven failures had five causes.

With `SEED=40417 faults/all DIR SET` at 56234b2b:

| Set | Operations | Conditional writes among them | Faults | Longest wait for `healthy` | Result |
|---|---|---|---|---|---|
| `clocks` | 1,200,665 | 48,605 | 8 | 61 s | Held |
| `contention` | 1,036,483 | 41,252 | 12 | 86 s | Held |
| `crashes` | 999,653 | 30,400 | 11 | 88 s | **Failed.** 24 requests failed in a planned restart |
| `disks` | 724,748 | 32,031 | 13 | 67 s | Held |
| `leases` | 1,225,939 | 67,181 | 29 | 51 s | Held |
| `lifecycle` | 2,156,820 | 69,707 | 3 | 284 s | **Failed.** 1,119 requests failed in planned changes |
| `members` | 2,234,920 | 84,429 | 19 | 220 s | Held |
| `network` | 920,860 | 33,640 | 19 | 66 s | Held |
| `pair` | 497,245 | 7,876 | 1 | 42 s | Held |
| `power` | 675,864 | 71,064 | 31 | 41 s | Held |
| `pressure` | 1,854,584 | 16,651 | 6 | 44 s | **Failed.** The test could not remove its disk cap, and expected an expiry too soon |
| `rolling` | 2,189,470 | 81,493 | 10 | 84 s | **Failed.** 911 requests failed in the upgrade, and more of the older clients'. The test also expected an expiry too soon |
| `rotation` | 768,129 | 27,852 | 6 | 133 s | **Failed.** Two requests failed in the rotation, one by a fault of the test |
| `sick` | 666,540 | 22,164 | 8 | 75 s | Held |
| `stops` | 799,810 | 29,177 | 5 | 185 s | Held |
| `tls` | 153,236 | 8,945 | 2 | 113 s | **Failed.** The test did not run the `accept-loss` that the guarantees ask for |
| `traffic` | 3,524,734 | 97,642 | 39 | 45 s | **Failed.** The test expected an expiry too soon |
| `twins` | 1,336,664 | 82,855 | 16 | 46 s | Held |
| `upgrade-1` | 708,081 | 31,634 | 10 | 104 s | Held |
| `upgrade-2` | 691,205 | 23,024 | 10 | 151 s | Held |
| `upgrade-3` | 781,609 | 27,058 | 10 | 144 s | Held |
| `upgrade-4` | 811,784 | 27,057 | 10 | 120 s | Held |
| All | 25,959,043 | 961,737 | 278 | | |

Operations include those that failed. `upgrade-N` stops the store, and starts from the release with data format N. In `purge`, the files were down to 45 MB within 8 minutes,
with no tombstone. In `syncs`, none of 2,000 writes was acknowledged before two nodes had synced it.

### Four were the tests'

An independent tester (a model), which wrote none of these changes, read and accepted each.

| Set | What happened | Cause | Change |
|---|---|---|---|
| `tls` | Nothing was served for five minutes | `away` drew the case that now [needs `accept-loss`](../docs/guarantees.md): one node away, a second restarted, the third's disk put back. `status` said so, and the test waited for it to heal | The test demands that status, runs the command, and still demands every write |
| `pressure`, `rolling`, `traffic` | "An expired value was read", four times | All four were in the test consumer's own copy, 0.3 to 0.5 s after the expiry. Catching up promises every earlier write, and an expiry is none | The copy hides a value by its `expiresAt` for 5 s, and must by then have had the event. This is looser than before by those 5 s |
| `pressure` | It ended after 278 s, since a disk cap's cgroup was busy | Probably a node's process for scripts, which began under the cap. The group was empty when we looked, so this is a guess | Children leave the cap with their parent |
| `rotation` | A put met a closed connection | It failed in 2 ms, 3 s before any node had read a new file. A node had been killed 78 s earlier, and the test's client kept idle connections to ports without slots. We infer that it was one of those | It closes them when it reloads the slots |

We could have made the feed wait for expiries when it catches up. A copy must honour `expiresAt` between its polls in any case, so that would have spared no consumer anything.

### Planned changes failed requests

| Set | Failed requests |
|---|---|
| `crashes` | 24 in one drained restart |
| `rotation` | One refusal for overload |
| `rolling` | 911, and about 3,900 of the older build's clients. Another 300 nodes ran on the machine for six minutes of it |
| `lifecycle` | 389 in growing, 555 in shrinking, 129 in the restarts and 46 with a zone away. It ran to its end, and growing took 284 s of the 300 allowed |

These were refusals for overload, and timeouts. Nodes logged that their loops had stood still for 250 to 1,500 ms, and some requests failed before any fault or change.
So we put them down to [the lack of CPU](bugs/moves-starve-conditional-writes.md). These runs can't show that nothing else is behind them.

Two things that no promise covers are worth a look on a quiet machine:

- After all three nodes were stopped, starved nodes served almost nothing for 100 s, while they caught up. Catching up is paced as background work, though no request can succeed without it.
- About 4 s after it began to serve, a restarted node often logged that its disk doesn't answer, and rejoined 2 s later.

## Second runs

These had the standby, the mended tests and the same seed. The load average was 80 to 290. None lost a write or gave a wrong answer.

| Set | Commit | Operations | Result |
|---|---|---|---|
| `tls` | 7f2b3cb7 | 972,941 | Held, through the same `accept-loss` case |
| `pressure` | 71810894 | 4,198,908 | Held |
| `crashes` | 71810894 | 1,040,754 | **Failed.** One `PERSIST` was refused after 0.9 s in a drained restart. We did not trace it further |
| `rolling` | 2c894106 | 1,621,183 | **Failed.** 3,660 requests, three quarters of them in the first zone's step, and 14,117 of the older clients'. Another 876 had failed before the upgrade began |
| `lifecycle` | 36cdeadc | 1,651,451 | **Failed.** 732 in growing and 12 in shrinking. As the machine grew quieter, none failed in six restarts or with a zone away |

So `crashes`, `rolling` and `lifecycle` held in neither run, and neither run had quiet cores. `rotation` and `traffic` were not run again after their tests were mended.
The other sets ran only at 56234b2b, before the standby's gate on writes.

## The scripts of known bugs

Fourteen scripts show bugs that this release set out to cure. Twelve passed at 56234b2b.

- That of a cache beyond memory looks for the word "memory". The node does shrink the cache and say so, but names its shards' limit, which is lower. A copy that demands this warning from both the log and `server --check` passes.
- That of the read repair which revives a failed write **gave no verdict.** It rebuilds one of three nodes while another is dead, and an empty disk now waits for a majority. A copy with two spare nodes and one partition
  did not show the bug on 0.3.0, so it is no substitute. On this release, that copy's first writes failed before any fault.

Two more scripts show open bugs of overload. We ran 2c894106 and 0.3.0 in turn, on cores that other work also used.

| Script | Nodes' cores | This release | 0.3.0 |
|---|---|---|---|
| Requests that fail while four nodes join three | 1 | 2,153 of 8,355, and 2,591 of 9,465 | 833 of 9,999, and 177 of 13,605 |
| | 24 | 7 of 101,502 | 0 of 158,601 |
| Writes that a flood leaves uncertain | 1 | 0, with 34,881 saved | 133, with 18,527 saved |
| | 24 | 101, with 167,785 saved | Not run |

**A join on starved cores fails more requests than it did in 0.3.0.** Nearly all are refusals. We did not find which change did that. The code that a node now runs to warm itself as it starts is the first suspect.

## Released data

- The folders of formats 1 to 4 open whole, and rebuild a node (`ReleasedDataTest`). `upgrade-1` to `upgrade-4` held.
- The builds of formats 2, 3 and 4 each backed up their kept folders. 56234b2b restored each with the same keys and values, and the same ones expiring. All three wrote the backup's format 1, so we keep only 0.3.0's file.
- `compat/keep-release` made format 5 at 2c894106. It has a hash, a set, a sorted set, a script's write, a named consumer that is behind, and a full and an incremental backup. It has no standby.

## The runbook

We followed [From 0.3.0](../docs/upgrading.md#from-030) from fa5aa184 to 56234b2b, with three nodes, a gateway and 202,000 keys. `bench load` ran before and after, and a Redis client kept a model of its writes, deletes and counters.

| Step | Result |
|---|---|
| The upgrade | Down for 58 s. No wrong answer, and every key was read back. The first load had 2,889 writes refused for overload |
| Back by a backup, and back by the copies | The model and the count of keys matched, both times |
| `upgrade finish` under load | No request failed. Hashes and scripts were refused by name before it, and worked after it |
| 0.3.0 on an upgraded folder | It stops, and every file is unchanged |

One thing misled. After this upgrade `status` says that "any node can go back to the older release", which is not true of 0.3.0. The runbook now says so.

## As a new user

At 56234b2b and again at 71810894, from a fresh clone and from its archive unpacked elsewhere, we ran the README's commands, a hash and a script. Then `bench load` ran at 3,000 operations a second while a node was killed, wiped and rebuilt.
In all four runs no request failed, no answer was wrong, and all 100,000 keys were read back. The archive has no `bench`, so the load came from the clone.

`examples/check` passed at a5060023, with both example applications.

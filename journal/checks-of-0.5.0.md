# Checking 0.5.0 before its release

These ran on one virtual machine of 32 cores. Unless a commit is named, the product's source was that of 905e4bad.

## A record of clients' calls

An independent tester (a model) wrote the load, the faults and the checker. Rolling back all three disks on purpose gave it thousands of violations.

On seven cores, 66 faults included kills, pauses, cuts, power cuts, wrong clocks, changes of members and two runs of `accept-loss`. The calls were plain and conditional writes, scripts, transactions, pipelines, expiry, scans, `FLUSHDB` and the feed.
8,816,283 were answered, 172,955 refused and 4,259 uncertain. The median rate was 11,000 a second, and the peak 62,000. None broke a promise. The record had no standby, and no sick disk.

## A secured roll

A second tester's script rolled a loaded cluster with TLS, users, a standby and a named consumer from 0.4.0, went back, rolled again and finished.
None of 27,413 acknowledged writes, 24,746 reads and 7,660 reads of the standby was wrong, and 126 calls got no reply. The standby, the consumer's copy, a backup of 0.4.0 and a chain from both releases all ended equal to the source.

## Seeds

Before the last fixes, 12,000 new seeds ran in each of the four modes, and 15 failed. All were put down to the simulator's own judgement, and none to a wrong answer:
[twelve and one more](bugs/simulator-misjudges-a-late-first-word.md), and [two](bugs/simulator-misjudges-a-keeper-and-a-newcomer.md). Thirteen were traced and pass now. Two waits, 1004003631 and 1004003672, were only run again, and pass too.
After the fixes, none failed among 2,500 in each mode and 2,500 more in each of the two with changes of members.

## Fault sets

Each ran once, with seed 40417, on five to eight cores. The machine's load was 30 to 70.

| Set | Operations | Result |
|---|---|---|
| `crashes` | 1,211,085 | Held |
| `disks` | 747,264 | Held |
| `sick` | 999,414 | Held |
| `standby` | | Held |
| `rolling` | 1,450,618 | **Failed.** 52 requests failed in the upgrade, 50 of them conditional writes. The clients of 0.4.0 failed 182 more. No answer was wrong |

`RollingUpgradeIT` failed five requests at 59bb90b8, on cores and a disk that it shared with other tests. It passed in the whole CI run of 905e4bad, which took 29 minutes on 25 cores.

## The cases that were reported against 0.4.0

All 119 ran once at 916cdb57, on shared cores and without their controls, and 112 passed.

| Case | Result |
|---|---|
| Writes end uncertain in an overload; requests fail while a cluster grows on one core; two cases of keys that wait for one node | Failed. Each is a [known issue](../docs/known-issues.md) |
| A former member erases the last copy | Its script's limit ended before `accept-loss` had waited for the leases |
| A lost zone strands a move | It can't set up its fault, since one zone no longer gets three seats |
| `accept-loss` skips a copy that it counted | It could not run, since a node on those cores gave no answer in time. It passed on the last code |

## Not run

About 400 of the breaks in `sim/teeth` have not been run in this release. Nor have the fault sets that are missing above.

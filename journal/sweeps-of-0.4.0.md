# Seeds and breaks before 0.4.0

## Seeds

The aim was 100,000 new seeds in each of the four modes. A warm seed costs 0.15 to 0.35 s of CPU, and its profile is flat, so that is about 30 core-hours. The sweep had only what the fault tests left over, and **did not get there.**

It ran on 98465cd0, before the last changes to the feed, the standby and scripts.

| Mode | First seed | Seeds | Failed |
|---|---|---|---|
| Plain | 500000000 | 100,000 | 1 |
| `--membership` | 510000000 | 60,000 | 3 |
| `--conditional` | 520000000 | 90,000 | 1 |
| Both | 530000000 | 50,000 | 2 |

These failed. None is cured.

| Seed | What happened |
|---|---|
| 510052155, with `--membership` | **Not linearizable:** a read found `cold7` absent, after four wiped disks and `accept-loss --force`. The checker may have failed to excuse that loss. Not traced |
| 510039447, the same | `accept-loss` brought back `cold17`. Not traced |
| 510039846, the same | A partition waits for the operator for ever. Not traced |
| 520063377, with `--conditional` | `accept-loss` lost `cold16`. Not traced |
| 500046784 | C's index was damaged, and A could have been a snapshot, so the operator accepted the loss of both. Only C held a write that had ended uncertain. A and B each listed it, but a new fence made them start over. C then took them for two good disks, found that neither had the write, and dropped it as a failed one. The acknowledged value stayed. Had A really been a snapshot, that write could have been an acknowledged one which C could have saved. A likely cure is that a disk which may be a snapshot vouches for nothing in a sift |
| 530016726, with `--membership --conditional` | Four `control` folders were put back. The removed node E ran on without a map. It answered the command's question about copies, so it counted as a keeper each time, but the members pulled nothing from it, though it answered their pings. Why they did not was not traced. This may be the wait that an earlier seed showed |
| 530010595, the same | D restarted with B left out, and its partner C was removed. The wait for `accept-loss` is the documented one. The simulator learns who is left out from the wire, and probably never saw D's fence, so it did not give the operator's word |

### Traced after the release

A later sweep added 730003777, with both options, which waits for the operator for ever. All eight replay at 013aebe0. Any change to the nodes' messages sends a seed on another course, so each now has a scenario.

| Seeds | Cause |
|---|---|
| 510052155, 510039447, 510039846, 530010595 | [The simulator misjudged them](bugs/simulator-misjudges-losses.md) |
| 500046784, 520063377 | Both as the table says of the first. A log of the sift's drops showed the same branch taking each value |
| 530016726, 730003777 | The `control` folders played no part. The removed node was on the older release when `upgrade finish` ran, which asks only present members. It ran on for the sake of its copies, and the command counted them. But the members hear no peer that lacks the cluster version (R14). With that rule switched off from the command on, both seeds pass |

## Breaks

Half of the breaks named no test class, so each of them ran every scenario on a cold JVM, for five to ten minutes. So nobody had run the whole set in this release.

A throwaway search found a class for 231 of them. It tried first the classes that were changed in the break's own commit, or that notice other breaks of the same class, and swapped the patched class into a warm JVM. The first or second guess was usually right. Those classes are now the breaks' `by` lines.

That search had no control runs, and tried at most 350 seeds. `sim/teeth/run` then caught about 230 of the other breaks, and a few have no verdict. These went unnoticed, and need scenarios. For the one of C8 and the two of R12, the search ended before its last seeds.

- C10 a proposal of any era is stored
- C13 every script is run again when any request is left out
- C3 a newcomer's sift outlasts a change of fence
- C8 third promise: a round does not wait for it over a base that may have expired
- C9 writes need only exceed a floor that has settled
- O3 a node never says that it keeps up
- R1 a put is left out of the log for a newer one that is not in its batch
- R10 a new disk waits as long for a leader as a restart does
- R10 a superseded process runs on
- R10 bids are not saved
- R10 bids do not leap at an accepted loss
- R10 every disk gets the first number
- R11 a disk that was taken in is set aside once it is damaged
- R11 a forgotten seed's copy is not used
- R11 leaders that depose each other put off the rebuild
- R12 a seal begins before the own disk has shown that it stores
- R12 peers count on a node whose log has stopped
- R4 a cursor from before a loss makes a new disk an old copy
- R9 a disk that may be an old copy says that it lacks a damaged value

### Why those went unnoticed

Each of the nineteen now fails a test that passes without it. No rule turned out to be idle.

| Cause | Breaks | Cure |
|---|---|---|
| A folder without its spare map gets a new number, and one with it corrects an old `control` folder. Scenarios from before that rule still passed, but no longer reached their subject. No twin of `ClonedTwinScenariosTest` was a clone | The superseded process, the bids that are not saved or don't leap, the sift, the forgotten seed | They keep or put back the spare map |
| The `by` line named the wrong class, or the test is the engine's | The first number, the put that is left out | `by` can name a test of `engine` |
| A second guard or a retry gave the same answer | C8, C9, C10, both of R12, R4, the damaged disk that was taken in | A history in which only this rule acts. For C8 and R12 the test counts the rounds, offers or calls that the rule spares |
| No test | C13, O3, R9, the new disk's wait, the deposed leaders | New ones |

The first cause suggested that others had gone blunt too. So 198 more were run against their `by` classes, without control runs: all of R4, R10, R11 and R13 that name one, and 13 others.
Two went unnoticed, both about an order that names only one of a value's two disks. The command had since stopped listing such a partition, but that of 0.4.0 still does. Their scenarios now give the replicas such an order.

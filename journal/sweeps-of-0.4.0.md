# Seeds and breaks before 0.4.0

## Seeds

The aim was 100,000 new seeds in each of the four modes. A warm seed costs 0.15 to 0.35 s of CPU, and its profile is flat, so that is about 30 core-hours. The sweep had only what the fault tests left over, and **did not get there.**

It ran on 98465cd0, before the last changes to the feed, the standby and scripts.

SEEDTABLE

These failed. None gave a wrong answer or lost an acknowledged write, and none is cured.

| Seed | What happened |
|---|---|
| 500046784 | C's index was damaged, and A could have been a snapshot, so the operator accepted the loss of both. Only C held a write that had ended uncertain. A and B each listed it, but a new fence made them start over. C then took them for two good disks, found that neither had the write, and dropped it as a failed one. The acknowledged value stayed. Had A really been a snapshot, that write could have been an acknowledged one which C could have saved. A likely cure is that a disk which may be a snapshot vouches for nothing in a sift |
| 530016726, with `--membership --conditional` | Four `control` folders were put back. The removed node E ran on without a map. It answered the command's question about copies, so it counted as a keeper each time, but the members pulled nothing from it, though it answered their pings. Why they did not was not traced. This may be the wait that an earlier seed showed |
| 530010595, the same | D restarted with B left out, and its partner C was removed. The wait for `accept-loss` is the documented one. The simulator learns who is left out from the wire, and probably never saw D's fence, so it did not give the operator's word |

The first two are expected failures in `SeedsTest`. Any change to the nodes' messages can make a seed take another course, so each needs a scenario when it is cured.

## Breaks

Half of the breaks named no test class, so each of them ran every scenario on a cold JVM, for five to ten minutes. So nobody had run the whole set in this release.

A throwaway search found a class for 231 of them. It tried first the classes that were changed in the break's own commit, or that notice other breaks of the same class, and swapped the patched class into a warm JVM. The first or second guess was usually right. Those classes are now the breaks' `by` lines.

BREAKS

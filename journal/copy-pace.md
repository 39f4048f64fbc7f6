# Pacing copies by idle time

The collector, the priorities and the limit on a loop that copies [have since changed](hot-loops.md). [Pacing by added delay](added-delay.md) replaces the rules on slow windows and busy loops.

## The problem

Copying shared its ceiling with compaction. Each slow window cut it by 30%, and it then grew by 1.5% a window. On a calm rig two or three windows in ten were slow with no copying at all.
So 97% of a rebuild's slices ran at the floor, which is 14 MB/s on any machine.

## What was built

| Rule | Why |
|---|---|
| Copying has its own ceiling. Both ceilings draw on one allowance for the disk | A fast copy would otherwise hold compaction at its floor, and two separate allowances would add up to more than a cap |
| It falls when the disk is slow, or when half of the last eight windows were | One slow window says little |
| It stops growing when the busiest loop has run for 75% of a window, and eases off to a share that rises with urgency | Idle time can be seen before any request waits |
| A node that no client asks ignores its loops' lag | A cold process always lags, and nobody waits for one that doesn't vote |
| Urgency rises from 0.7 to 1 over three minutes at risk | That is the deadline for a third copy |

The floors stay, under all this. A floor worked out from the data and a deadline would be hundreds of MB/s on a dense node, with no way to back off from a cap or a full link. It was not built.
So a node whose clients stay slow still rebuilds at 14 to 24 MB/s.

## Wrong guesses

- **"With its own ceiling it will speed up."** The first run stood at 14 MB/s for 20 s. The cold process had stalled its own writes as their rate rose, and had learned a limit that the disk doesn't have.
  A limit that was met only once is now tested after 2 s if work is urgent, and at once if no client is served.
- **"Pacing will mend the tail in `lost`."** On the Slice, at 120,000 operations a second, the ten surviving cores were 98% full, so there was no idle time to pace by.
  The worst window's p99 was 22, 15 and 12 ms without this pacing, and 13, 9.7 and 11 with it, in builds that differ in other ways too. Three copies took 66, 58 and 58 s without, and 62, 58 and 61 with it.
  That needs cheaper requests.
- The loop's thread is only part of its core. The I/O threads and the compilers take a quarter more, and are not counted.

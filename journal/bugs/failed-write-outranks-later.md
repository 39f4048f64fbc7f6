# A failed write undid a later one when clocks differed

**Found by** an independent tester (a model) of the core, with one clock 30 s slow. An independent tester (a model) of the clients then showed it with clocks only 80 ms apart:
a put that had waited behind eight others on a hot key took its safety margin from the time that it had left.

**How it showed.** `SET k v` reached one replica and ended `UNCERTAIN`. A later `DEL k` through the other two was acknowledged. After repair, `GET k` answered `v`.

## Cause

A version's counter came from the replicas' clocks, [by design](../failed-writes.md). Nothing else told the later write of the failed one.

## Fix

A write reserves its version on two replicas before it sends the value. Each partition keeps its highest reserved counter and shows it in a write's first step,
so any later write outranks it. Clocks have left the counter, and errors are no longer held back for a margin.

Reservations are in memory. A replica acknowledges one only below a saved ceiling, 2^20 counters ahead, which spreads with every standing. Each catch-up resumes from the ceiling.
A state of an earlier format starts with a ceiling of 2^47, above every counter that a clock gives before 2039, and still within the index's narrow entries.

## What lost

| Option | Why not |
|---|---|
| Carry the last agreed time forward on a monotonic clock | Still a bound on skew and on delay, and a restart forgets it |
| Put the fence's rank in the counter's high bits, and save nothing | A rank is 64 bits, and entries are narrow only up to 48 |
| Let the first step allocate a counter on each replica | The replica with the lower one doesn't know the version that is chosen |
| Bound a reservation's patience by two eras | Tried. With the simulator's short eras, writes that still had time were refused as too old |

## Tests

`FailedWriteScenariosTest`: `aDeleteOutranksAFailedPutThoughEveryClockGoesBack`, and the two after it for a power cut and a wiped disk. `WriteTest.noValueIsSentBeforeTwoReplicasHaveReservedItsVersion`.
The simulator's checker no longer excuses skew or a crashed client. The breaks are in `sim/teeth/reservations.txt`.

Three tests of the old design went with it: the margin, the excuse for skew, and a far clock staying out of the version.
`anEmptiedDiskThatPassesOnThePairsEraDoesNotMakeTheThirdClean` filled an index with late stores of writes that had failed. Those are now refused, so its writer is paused instead. Its assertions are unchanged.

## Cost

One more round trip for each plain write, and 16 messages in place of 10. The first write of a partition after each start waits for one more sync, and so do its reads at that moment.
With the release's other fixes, a crowd costs [about a tenth more CPU](../../docs/performance.md) on the nodes. Data format 4, and wire version 3.

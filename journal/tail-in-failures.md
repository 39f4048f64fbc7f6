# What the slowest reads wait for in `zone`, `gray` and uniform `lost`

**Verdict. The objective is still missed in all three.** With two replicas nobody can hedge, so each young collection is felt: it delayed a third to four fifths of the slowest reads after a zone's seal and in its return.
At a kill, and beside a cold node, they wait for write-backs. `gray` fails reads for [another reason](bugs/recovery-during-a-restart.md).

| Change | Gain by itself | Kept |
|---|---|---|
| Kept standings share their unchanged parts, and `EndedWrites` holds no objects | On a one-core node, a collection copies about 4 MB, where it was 8. It takes 15 to 18 ms, where it took 22 to 25 | Yes |
| Objects are tenured at their first collection | Alone, two pauses on that node took 19 and 24 ms. With the row above, the Slice's median pause fell from 14.2 ms to 11.7 and 10.6, and the longest in a return's worst seconds from 29 to 17 and 12 | Yes |
| A replica that has listed a seal bounds reads | In the scenario, a read needs no write-back. On real processes it is **not shown** | No |
| The pair is mended before a recovered third returns | In the scenarios, reads go on. On real processes it [caused an outage](bugs/recovery-during-a-restart.md) | No |
| Partitions with write-backs seal first | 11,400 write-backs in the first seconds, against 9,800 and 10,400. The kill's p99 was no better | No |

**No run of `zone` had a quiet host,** so no pair shows a gain in p99. The shares below are more to be trusted than the tails.

## Method

```sh
bin/steadytail bench zone --form short --cores 0-30 --time-scale 0.35 --keys 1000000    # also gray, and lost --distribution uniform
```

Throwaway probes put the shard's clock into each reply, and logged the calls of a quarter of the slow reads. Walking back from a read's last reply split its time.
`perf` said who had the shard's core meanwhile, and the JVMs logged their pauses. The machine was a 32-core AMD EPYC VM, and the load 120,000 ops/s from 256 clients.

## The split

Each row is the slowest 1% of reads in a phase's worst 4 to 10 seconds, or a kill's first, before any change unless it is marked. Cells are percent of their time, and small ones are left out.
*Paused* is the share of those reads that met some node's pause. The way back includes the wait for the loop's next send, and for the generator's tick.

| Phase | p50, p99 in ms | To the loop | Way back | Write-back | Disk | Timers, declines | Client's queue | Paused | The shard's core meanwhile |
|---|---|---|---|---|---|---|---|---|---|
| `zone`, calm | 1.1, 2.5 | 29 | 24 | | 13 | 9 | 21 | | Loop 53, idle 26, commits 11 |
| The kill, first run | 1.5, 19 | 26 | 20 | **41** | 4 | | 6 | | Loop 51, idle 26, collector 8 |
| The kill, second run | 1.3, 20 | 21 | 31 | 22 | | | 25 | 0 | Loop 80 |
| Its next two seconds | 1.6, 16 | 42 | 20 | 33 | | | | **66** | Loop 33, collector 30, idle 25 |
| Sealed | 1.3, 6.4 | 52 | 37 | | | 5 | 4 | **58** | Loop 47, collector 26, idle 19 |
| The return | 3.6, 21 | 39 | 28 | 8 | | 17 | | **79** | Loop 41, collector 32, compilers 14 |
| `gray`, the restarted node votes (with the collector's changes) | 1.3, 52 | 16 | 20 | **57** | | 4 | | 18 | Loop 66, compilers 24 |
| Uniform `lost`, calm | 1.2, 2.4 | 26 | 20 | | 27 | 9 | 17 | | Loop 52, idle 29, commits 10 |
| Its worst seconds, 82 s into the rebuild | 1.7, 11 | 28 | 25 | | **32** | 5 | 9 | | Loop 57, collector 18, idle 13 |

A read's least time here is one round trip, about 1.1 ms. The shard that slow reads waited for most was 19% idle when sealed, and 10% at the kill. Discarded code played no part in `zone`: at most six methods in a span.

## Every run

Read p99 by window, in ms. *Withheld* is the seconds of CPU that the host withheld. A quiet run has under 10. No answer was wrong.

| Scenario | Build | Withheld | Windows | Failed reads |
|---|---|---|---|---|
| `zone` | Before | 99 | 12, 5.1, 5.6, 8.3, 15, 8.3, 5.0 | |
| | With the collector's changes and early seals | 819 | 49 to 289 | 223 |
| | Before | 212 | 37, 24, 21, 21, 19, 8.3, 7.2, 5.2 | |
| | Those, and the listed seal | 201 | 15, 7.1, 5.7, 6.5, 11, 5.3, 4.2, 3.2 | |
| | Before | 98 | 8.8, 6.4, 7.4, 7.2, 20, 12, 8.1, 3.4 | |
| | Those, and the listed seal | 146 | 17, 7.4, 10, 8.1, 8.5, 4.1, 3.4 | |
| `gray`, six zones | With the collector's changes and early seals | 28 | 2.7, 7.1, 7.4, 34, 5.0 | |
| `gray`, after `zone` | Those, and the listed seal | As its `zone` | 7.8, 8.7, 14, 11, infinite, 16, 5.6 | 47,087 |
| | Before | As its `zone` | 3.3, 3.7, 7.8, 233, infinite, 4.0, 2.5 | 27,526 |
| Uniform `lost` | Before | 9 | 3.2, 5.1, 6.7, 3.7, 3.5, 3.6, 4.2, 4.2, 4.7, 11, and five under 3.8 | |

## The collector

We had taken 4 ms of a pause for fixed, and the rest for requests in flight. But a one-core node with 2,048 partitions copied 8 MB, and scanned 20,000 cards.

- It kept about 5,900 standings, each of some 30 objects, and replaced them every few seconds with nearly equal ones.
- While a member is out, coordinators release every write. Each shard kept the last 16,384 in a linked set, so all of those were young.

A dump of the survivors after both cures shows no large holder. The largest of 20 has 8% of the objects, and nearly all are small parts of a partition's state that a seal replaces.
Tenuring at once copies each of those once, and not twice. It had done about as well [before](hot-loops.md#g1-after-all). The old generation's growth over hours was not measured.

The serial collector with 64 MiB for young objects paused for 9 to 16 ms on the one-core node, about four times as often, and its p99 was no better.

## Gray

B restarts through C's seal, with A out. It can't [rehearse](rehearsal.md), since writes wait for it. Until it was whole its replies bounded no read, so 9 reads in 100 waited for a commit on its cold, full core.

"Let a replica that has listed a seal bound reads before its fetch" had it bound them from the end of its listing. It was reverted, since it widens R3 for a gain that no real run showed. The argument was this, on each key that B does not lack:

| A version that was | Is on B, since |
|---|---|
| Acknowledged or returned before C took B's fence | C was sealed and whole, and B listed it to its head after that |
| Acknowledged or returned by two votes afterwards | The fence leaves A out, so B gave one of them |
| Returned by proxy afterwards | The proxy covers only versions from before the farewell. C's own expiries are the exception, so a key with an expiry is not bounded |
| A chain's result that only C remembers | B bounds nothing if the listing left an old claim open (S10) |

The bound ended with that fence, and whenever catch-up started over. That commit has scenarios and four breaks, though none for the open claim.

In the one later run of `gray`, B had hardly begun to vote when the disk was healed, so it shows nothing of this change. It showed [the failed reads](bugs/recovery-during-a-restart.md) instead.

## What lost

"Seal first the partitions whose reads wait for write-backs" skipped the 1.5 s over which seals are spread. Write-backs in the first three seconds were 3,315, 6,566 and 1,537 without it, and 4,580, 5,218 and 8 with it.
So even the hot partitions need over a second, to notice the death, agree, save the fence and pull. And the seals' work came on top of the write-backs.

## What stands in the way

- **The kill.** For two seconds, 3 to 5 reads in 100 need a write-back, on shards that are nearly full. Those seconds alone hold the window's 1%.
- **Pauses of 10 ms,** on four survivors, each every few seconds. A seal and a return replace every partition's state, and so lengthen them.
- **Uniform `lost`** was traced once, and nothing was built for it. Its two worst spells came at the start of the rebuild and late in it.
- **The host.** One that withholds a single core of 32 makes the sealed windows miss too.

# Skipping rounds of repair on equal sums

## The problem

Every 3 s each partition made [two calls](repair-digests.md#what-is-left) and answered two, each with a standing. In a profile of one-core nodes with 512 partitions, under 256 clients at 60,000 ops/s, that was 2.3 of 40 µs an operation, and about a seventh of the garbage.
Nearly all of those calls found nothing.

## Options

| Option | Verdict |
|---|---|
| Pull less often after rounds that found nothing | No new message. But a write that one replica missed would wait four times as long for its third copy. Not built |
| Move the cursor when sums are equal | That was [fooled by crafted keys](bugs/crafted-keys-fool-repair.md), and seals and purges rest on cursors |
| Many partitions' digests in one call | It saves the calls, but not the walks, and a cursor needs each partition's standing. Not built |
| **Equal sums excuse three rounds of four** | Built |

The index keeps a sum of hashes of each partition's versions. The partition adds its stamp, eras and watermarks, so that news which travels with a pull still brings one on.
With each ping, a shard asks a peer for the sums of the partitions whose rounds are due. The fourth round pulls regardless, so a misleading sum delays a repair by about 9 s at most.

## What failed

I first guessed from the last digest's size whether four rounds' changes would fit in the next. A burst after a lull then overran it, and `RepairTest` saw 2,445 keys listed where it allows 600.
The index now counts a partition's puts, and a round is excused only while they fill under half a digest.

## What it costs

- A missed write is pulled up to 0.2 s later.
- Cursors in memory are 6 s old on average, not 1.5. So a seal lists about four times as many keys, and the snapshot of a busy node is noticed by [its pulse](idle-snapshots.md), as an idle node's is. Saved cursors are no older than before.
- A partition that holds tombstones or records gains nothing, since purging goes by the pulls.

## Result

A thousand rounds make about 520 pulls, not 2,000. I expected a quarter of the CPU, and got two thirds. Pulls had begun four at a time, at each slice of the shard's tick, and now began alone.
So most of a pull's cost seems to be in fetching its code. Routine pulls now all wait for the answer to the sums, and start together five times a second.

| 256 clients at 45,000 ops/s, two profiles of each in turn | Repair's share of a node |
|---|---|
| Every round pulls | 7.6% |
| Sums excuse three rounds of four | 5.1% |
| **And pulls start together** | 1.7% |

A dense client that filled the cores gained less, from 6.9% to 5.1% in one profile of each. More writes are then in flight when sums are compared.

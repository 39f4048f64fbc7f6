# How a replica stores a chain

**An entry is its items and one small state, in one batch of the log. No data format changes.** The package `replica.slot` has the rules, `SlotLogTest` and `GroupTest` show them, and `sim/teeth/slot-logs.txt` breaks them.
[The model](chain-model.md) has the histories behind them.

| Need | How |
|---|---|
| A position is saved with its items | It is a state of the store, numbered past the partitions. A put may be *joined* to the next change, and no batch ends on such a put |
| A position implies its items | A pull takes positions only from its last page. An entry's item may have been overwritten, and so be listed later than the entry |
| A decided entry outlives its replicas' memory | Every pull inherits the claims from earlier fences, and fetches their intents. Until those are closed, a replica is neither whole nor sealed |
| No purged key returns | A claim caps the era and the settled floor that its replica shows. A peer's entry from before a purge is refused, and a pull takes its place |
| A bad disk claims nothing that it lacks | It forgets its positions, claims and receipts, in the one place where it is marked |
| A decided entry finds room | Home and second admit it as they would a write, and its keys count as under way. It then never finds the log busy, and may use the reserve |

Disk space can't be held, since others may fill the disk. An entry that still finds no room is left to a pull, and its slot waits at that replica.

## What lost

These were judged by reasoning, and not built.

- **A position as a hidden item** would be listed, summed and dropped for free. But it would be listed in order of sequence, before an overwritten item of its entry. Its key could also be that of a user's record.
- **A third kind of partition** needs a bit in every entry of the index, and a new format.
- **Intents inside the listing** save a round trip, but eight slots' intents can overfill a frame.
- **Receipts in every pull** would travel in vain every few seconds. Only a replica that is catching up gets them, up to 1 MiB.

## A wrong guess

I took a claim for old if its ballot had another fence or epoch. A seal keeps the fence's rank, so a pair was sealed while only one of it remembered an intent. Claims now go by the fence of the stamp.

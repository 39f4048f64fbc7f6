# A failed SET undid a later conditional write

**Found by** an independent tester (a model) of the core.

**How it showed.** `SET k stranded` reached one replica, which was then paused. `GETDEL`, `SET NX` or `DELIFEQ` succeeded through the other two. After repair the key held `stranded`.

## Cause

A conditional write's result ranks directly above its base (C2), and so below any plain write that it did not see.

## Fix

[Reservations](failed-write-outranks-later.md) are kept by key, and a write's first step shows the key's. A conditional write reads until the key has reached the highest version that
its first two replies held or had reserved (`Bar`). The bar is fixed, so a stream of plain writes can't starve it. Three things make that exact:

- **A restart forgets reservations.** So a store names the fence that it was reserved under, and is refused under any other. A live write just reserves again. The restarted replica's catch-up finds whatever was stored before.
- **A value may never come.** Once the coordinator's time is up, a replica raises the partition's `lapsed` counter. Every member then refuses stores up to it, and the replica forgets the reservation only after pulling from each at that mark (`Lapse`).
- **A sealed-out member can't be pulled.** Reservations that are open at a seal are saved, and travel with listings, until it is back. Past 2 KiB of them, one saved version stands for all keys, which can only refuse too much.
  An independent tester (a model) of the fix showed that a restart then made whole partitions refuse conditional writes. A replica now takes the exact list from its sealed partner instead.
  If both restart at once nobody has it, and [a filter](stranded-writes-hold-every-key.md) says which keys are meant.

## What lost

| Option | Why not |
|---|---|
| Give the result a counter above the reservation | A SET that is still under way could be acknowledged between base and result, and vanish. Reads, write-backs and repair would all have to know the gap |
| Let the reservation carry the value, so that others can finish the write | One that a single replica heard of could be finished after a later write. That needs ballots, and so a durable round for every SET |
| Log each reservation | Two syncs for every write |
| Wait at the replica | The wait would count as the replica's latency, and steer and refuse other requests |
| End reservations only with a purge's proof | Minutes of refusals after a client's crash |
| Have the returning member drop what the pair never saw | It destroys a copy on a peer's word |

## Tests

`FailedWriteScenariosTest`, from `aConditionalWriteFindsAFailedPutThatOnlyOneReplicaHolds` to `suchAKeyIsFreedOnceTheNodeIsBackWithoutThePut`. `MixedOrder` now holds keys with conditional writes to the promise.
The breaks are in `sim/teeth/reservations.txt`.

## Cost

Availability. A key refuses conditional writes while a failed plain write's fate is unknown: about a second past that write's timeout, or while the partition moves, or,
if it failed just as a node went away, until that node is back or replaced. Plain writes and reads are not held, and a plain write ends the wait.
A conditional write that overlaps a plain one reads the key again.

## The model

The one-key model of conditional writes was given reservations, lapses, stranding, confirmations and the rule that a failed write loses to a later one. This was done after the code was written, not before.
In 4,000,000 schedules with all its faults, one broke the rule. There a reader's write-back carried the value, and arrived after the only disk that held it had been rolled back.
The product's write-back fetches from the holder, so it needs that answer to be acted on only after the holder's restart and catch-up, although a link's calls end when it goes down.
In 300,000 schedules each, the model caught the removal of the bar, the fence check, stranding and confirmation. It did not catch that of the lapse check, the highest counter or the ceiling, which scenarios cover.

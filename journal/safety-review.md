# Reading the cleaner, the planner and the scheduler for faults

## The problem

A hundred thousand seeds passed, but a seed has tiny values, an index that never fills and a disk whose limit is never
met. So the engine's cleaning, runs, index and recovery, joining, planning, the operator's commands and the scheduler
were read against rules R1 to R9, looking for what those seeds can't reach. Each suspicion got a test before a fix.

## Found

None of these gave a wrong answer. All but the ceiling could last for ever.

| Fault | The test, before the fix | Cure |
|---|---|---|
| The file made for a large survivor of cleaning counted as too large to use, once no recent write was large. Cleaning made files without end, and freed nothing | `LargeValuesTest`: 2.05 GB written in 20 idle seconds, with eight values of 4 MiB | A file that was made for a value is taken for it |
| Values just over half a segment were moved again and again, since the gap behind each counted as garbage | The same, with 130 KiB: 451 MB | The gap that a value didn't fit in is not garbage |
| A replica that had been away could not take the last keys that its peers' full indexes had admitted. It never became whole, so nothing was purged, so deletes made no room | `FullIndexScenariosTest`: five seeds of five | Copies may go a quarter past the budget |
| A token bucket forgave all but a second's worth of overdraft, which at a rate of zero is all of it. So background work had no ceiling just when clients filled the disk's limit | `BucketsTest`: 1 GB passed in 10 s, at a rate of zero | A rate of zero keeps its overdraft |
| With one taker for two vacancies, a plan could keep the removed node and move a running one. The mover refuses that, so the partition stayed on two copies | `SilentZoneTest` | Running holders are kept first |

## Found in later changes for speed

| Fault | The test, before the fix | Cure |
|---|---|---|
| A large value travels in pieces, read from the caller's array. But a put ends at two acknowledgements or at its timeout, and the caller may then reuse the array. **A replica stored bytes that were never written** | `arraysMayBeReusedAsSoonAsALargePutHasEnded` | The client copies a large value and its key, on the caller's thread where it can. The simulator has no pieces, and no fault run reuses an array |
| A node deals its memory to its lanes before it learns how many shards it joined with. With a higher default number of lanes, a wiped node had half its index | `SpareLanesTest` | The shards that open share all of it |

The rule that a sealed replica's older version settles a read was checked on paper against a later term, a restart through
the seal, a rollback of either replica, removal of the sealed one, a swap, a purge and an expiry. No gap was found.

## Found by following a read, a write and a catch-up

| Fault | The test, before the fix | Cure |
|---|---|---|
| Two old control folders could fork the map | Three tests of `TwoLostSeatsTest` | See [the map's journal](map-raft.md) |
| A whole replica whose index or disk filled up fell behind for good, while `status` was healthy. It also fetched the same values again at every try | Found by reading. `SmallIndexTest` came with the cure | A pull that finds no room says so, and asks for room before it fetches |
| That cure made such a replica wait five times as long between tries. Its idle links then closed, and each next try met a link that was not up yet, for ever. Never released | Membership seeds 221951 and 231783 at 4d48d6e, and `SlowRetryScenariosTest` | A replica that is not whole keeps its links |
| A full index refused to delete an absent key, which writes nothing | `deletingAnAbsentKeyNeedsNoRoom` | A delete is never a new key at its first step |
| A client's errors named nodes by id, so "node 2" was `node-1` | Seen in a session with a full index | They use names |

Each product commit from fa83151 to a693e70 was read against R1 to R9, and no other fault was found. These got the most care:

| Change | Why it is safe |
|---|---|
| A hot key's waiting puts share one write | The shared write asks for its version after every sharer's call, and only its owner can be uncertain. No seed reached it, so seeds now send bursts |
| A read that takes only a cached value | A miss is a vote without a value, which a read could already get. An older node abstains instead |
| Small values read ahead for a rebuild | A location never gets other bytes, a pin covers the read, and anything not intact goes the usual way |
| Deleted files are truncated step by step | Only files that the manifest has dropped are deleted. The scrub may still be reading such a run, and ignores its verdict |

## Cures that were weighed and not built

- Telling the size of new files about the large survivor. They are then twice its size, so it lands in a half-empty segment, and is cleaned again.
- Refusing clients at four fifths of `index`, so that the setting stays a hard bound. A cluster that runs near its budget today would refuse keys after an upgrade.

## Wrong guesses

- A run's file is closed twice when the folder's sync fails, which would close some other descriptor. It isn't: `Device` closes each file once.
- A flush leaves out entries that are removed before their turn, so damage to the log after it could uncover an older value. It can, but a damaged store resets its clean era, and so is discarded if a peer has ever purged (R8).

## Left

- A node whose `index` is much smaller than its peers' can't become whole. Letting its copies pass the budget would trade that for being killed for
  memory, and spilling keys to disk would give up the one disk read. So it stays, and `status` names the cause and the cure.
- The reading missed that closing a store emptied its index while links were open. That was found while the index was being made faster, and is `LookupsTest`.

# What testers and quiet runs found in the speed work of 0.4.0

## Testers

Three independent testers (models) read the new code and aimed at it on real processes.

| Found | Where it came from |
|---|---|
| An old control folder beside a lost first shard revived a removed pair, and lost writes | The spare map. [Fixed](lease.md) |
| An acknowledged write blocked its key's conditional writes while a node was away | [The write in two round trips](two-round-write.md). Fixed, but for two cases in the known issues |
| Pipelined reads of a large collection froze a Redis port, and polygon searches stalled two nodes | [Collections](collections.md). A reply was built before there was room for it, dropped, and built again. A connection now builds about 256 KiB a turn, which took the longest `PING` from 16 s to 0.23. Polygons have a limit |

These held, under kills, pauses, cuts, packet loss, frozen disks and changes of members: 122,000 plain writes with 286,000 reads, and 325,000 answers of conditional writes, collections and `WATCH`.
Nobody cut the power, or duplicated packets.

Gaps that they found in the tests:

- The simulator never runs `ChannelFile.commit`, so no break removes the real syncs. `faults syncs` checks them.
- `RoundScene.hold` forces a read, so the older scenarios of a held `APPEND` miss the path that it now takes.
- `TypesAgainstValkeyTest` resends a transaction that aborted with no rival, without checking that it changed nothing.
- No test imports a hash.
- Scenarios that wipe a replica's data keep its spare map, so few cover a first shard that is really lost.

A rebuild throttled to 150 KiB/s purged none of 1,000 tombstones in 330 s, where 0.3.0 began within 240. The guess is that `Leg.FINISHES_AT_ONCE` lengthens the queue in which purging waits. That is open.
So are two new shifts of slots, each of which can reorder a cluster client's unawaited commands: a restarted node advertises itself while the others withhold it, and a node with no link to it never sees it down.

## Quiet runs of `lost`

Each pair ran in turn, three times, on a VM of its own. Cells are read p99 in ms. The command is in [the manual](../docs/performance.md#during-failures).

| Pair | Build | The removal's window | The worst later one | Server CPU, µs an operation |
|---|---|---|---|---|
| 1 | 0.3.0, pinned generator | 88, 53, 91 | 9.9, 14, 14 | 74 to 78 |
| 1 | fb231c51, the cures alone | 178, 229, 190 | 19, 12, 49 (disturbed) | 78 to 80 |
| 2 | 214717ef: lazy routes, paced moves, reads during saves, 2 ms commits | 9.0, 8.2, 6.8 | 22, 15, 12 | 79 to 81 |
| 2 | That, with the pacing of 11fd398c | 7.1, 5.9, 7.3 | 13, 9.7, 11 | 79 to 80 |
| 3 | 0.3.0, with CPU withheld by the host | 53, 32, 36 | 37, 15, 11 | 77 to 81 |
| 3 | a3c85099: also two round trips, and the rest | 6.9, 4.7, 4.7 | 8.1, 6.5, 7.1 | 74 to 76 |

The spike is gone, and what remains is CPU. Ten surviving cores have 83 µs for each operation, and in pair 2 a rebuild used 81 to 82. In its quietest runs, 0.3.0 had 3.4 to 5.4 ms in the middle of the rebuild,
where a3c85099 has 3.7 to 7.1. The suspects are the 2 ms commits and the compilers' higher priority. Neither was timed alone here, and nor was the write in two round trips.

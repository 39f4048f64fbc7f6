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

# Backup as a quorum scan

Superseded by [backups on the feed](backups-on-the-feed.md), except below cluster version 3.

**Problem.** A backup must run online, restore into a cluster of another size, and never bring back
a deleted key.

| Option | For | Against |
|---|---|---|
| Copy each node's files | Sequential reads | Three copies; tied to the placement and the engine's format; an old disk has to catch up from peers before it may answer, so a restore needs a protocol of its own |
| Stream each partition from one replica | One copy, in bulk | One replica may lack acknowledged writes and deletes |
| Scan, and read each key at quorum (chosen) | As right as any read, through failures and moves; needs only read rights | One random read a key, all through one process |

Only the last was built. Nodes need no code for it beyond the flag that marks a request as
background work. Restore is ordinary writes, so versions start afresh and the target's size is
irrelevant. The price is that it is no snapshot, which a store without multi-key operations can't
offer its readers anyway.

Each entry carries the CRC32C of the whole file so far, not of itself, so one mechanism catches
flipped bits and lost or reordered entries, and the second pass never writes an unchecked key.
`BackupFileTest` flips every bit, and tries every length, of a small file.

Restore writes keys that have expired since, and lets the replicas drop them. Skipping them would
trust the clock of the machine that runs the command, and a fast clock would lose live keys.

Backup takes only what the scheduler leaves. With one of three nodes killed, a writer running and
the machine overloaded by other work (load average above 30), 9,001 keys took 24.8 s. Its rate on a
quiet cluster has not been measured.

## Restoring into an idle cluster

Restore had 128 blocking writes in flight, each paced as background work. The window seemed the likely limit, but pacing was.
These are single runs of 300,000 values of 1,000 bytes into three local nodes, on six reserved cores of a machine whose disk others were loading:

| | Time |
|---|---|
| Ordinary `putAsync`, 1,024 in flight | 11.9 s |
| Restore with 448 asynchronous writes in flight | 75% after 96 s |
| The same, and not paced by a shard that has had no other request for a second | 7.6 s |

Unpaced writes into any empty cluster would have been simpler, but such a cluster may be serving, and `--overwrite` would have stayed slow. The window stays under 512, at which a shard
whose requests wait for the pacer reports that it is full. `import` uses the same writer. A backup is still paced.

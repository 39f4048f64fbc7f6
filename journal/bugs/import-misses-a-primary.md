# `import` reported success without one primary's keys

**Found by** an independent tester (a model) of the operators' tools.

**How it showed.** A Redis Cluster's third primary failed over while the first was read, and came back as an empty replica. `import` copied 20,004 of 30,000 keys and exited with 0.

**Cause.** It asked for the slots once. `SCAN` is never redirected, so a server that has lost its slots looks like one that has no keys. For the same reason it missed primaries that announce
one address, and took a lone replica that had not synced for an empty source.

**Fix.** `RedisServers.check` asks each server before the copy, after its own scan on the same connection, and at the end. It must be the same process, distinct from the others, a primary, and agree on
who owns every slot. A lone replica [is refused](import-reads-lagging-replica.md). Otherwise `import` exits with 1. The check needs no new rights.

**Not done.** Following a failover to the new primary: repeating the import does that, and can't be wrong. Keys of a slot that is half moved can still be missed, as the manual says.

**Tests.** `ImportIT.aRedisClusterIsReadFromEveryPrimaryOrTheImportFails` and `aReplicaThatHasNotSyncedIsNoSource`.

**Cost.** Two more connections to each primary. A failover fails an import even if that primary had been read.

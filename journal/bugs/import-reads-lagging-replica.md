# `import` from a replica that lagged reported success

**Found by** an independent tester (a model) of the operators' tools.

**How it showed.** The link from a Redis primary to its replica dropped packets. The primary took 1,000 writes and 100 deletes, and its writers stopped. 15 s later, an import of the replica exited with 0.
500 keys were missing, 500 were old, and the deleted ones were there. Release 0.2.0 checked nothing.

**Cause.** [An earlier fix](import-misses-a-primary.md) took `master_link_status:up` for being in sync. Redis says that through a minute of silence, and however far the replica lags.

**Fix.** A lone replica is refused, and the error names its primary. A replica of a Redis Cluster may still be named, since only the primaries are read.

| Other cure | Why not |
|---|---|
| Go by `master_last_io_seconds_ago` | It reaches 10 on a sound, idle link, and is 0 on one that lags |
| Compare offsets with the primary | That needs the primary in reach, with the same credentials, and it can then be read itself |

**Test.** `ImportIT.norIsOneWhoseLinkIsUpSinceItMayLag`.

**Cost.** An import can't spare the primary its reads.

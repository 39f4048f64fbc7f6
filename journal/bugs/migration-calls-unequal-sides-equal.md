# A migration's cutover succeeded though the sides differed

**Fixed,** in four ways. None was released.

**Found by** an independent tester (a model), who followed the manual. Each cutover exited with 0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Sentinel failed over behind a split. `import` cut over from the old primary, and lacked 1,000 of 1,000 writes | A replica that missed one look was forgotten | `Primaries` remembers it, and a cutover must hear from it, in both directions | `MigrationIT.aCutoverWaitsForAReplicaThatIsOutOfReach` |
| Redis was flushed, or failed over and back, while `export` ran. All 1,000 keys were absent or stale | Only the process and its role were compared | `RedisHistory`: the id of its replication, and its counts of flushes and swaps | `theWayBackRepeatsWhatTheSameProcessHasLost` |
| `export --overwrite` deleted the only copy of keys that `import` had left out | It spared a key only if it didn't fit at that moment. A field had expired since, or memory had been the reason | `SparedKeys` keeps their names in the cluster, until it holds them | `theWayBackSparesWhatTheWayInLeftOutUntilTheClusterWritesIt` |
| `export` never deleted a hash with a field of 1 MiB | Commands took a member that `import` would not, so the key seemed to be Redis's own | One limit, `Table.fitsAMember` | `WholeValuesTest.commandsStoreAMemberOnlyIfItCouldBeImported` |

Each test failed without its fix.

**Cost.** A cutover beside a dead replica needs `--stopped`, which `import` now takes too. One existing test gives it for an address that a replica names, and where nothing listens. An import can leave one more key in the cluster. `export` also copies again when a primary gets its first replica, since that changes the id.

**What is left.** A follower that is restarted during a split never learns of a replica that Redis has stopped listing. A left-out key that the cluster gains and loses before any export has seen it is spared, so its old value stays in Redis. Both have an expected failure in `MigrationIT`. The first could be cured by keeping the known servers in the cluster, and has not been tried.

**A failed attempt.** At first an import replaced the names that were noted for its pattern. A second tester (a model) showed that an import of another database then emptied them. Now only an export removes a name.

**What lost,** by reasoning. Asking silent servers at every look would stall the export for their timeout each second. Letting every delete in the feed override the spared names would trust the import's own tombstones, and erase the only copy.

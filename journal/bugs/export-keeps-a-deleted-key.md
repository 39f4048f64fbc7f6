# `export` kept a left-out key that the cluster had since written and deleted

**The false success is fixed, but `export` can't delete the key by itself.** Its cutover now names every key that only Redis has, and refuses without `--allow-omissions`, as the import's does.

**Found by** an independent tester (a model), in [the fix that spares such keys](migration-calls-unequal-sides-equal.md).

**How it showed.** `import` left a key out. An application wrote and deleted that key in the cluster, and an export began later. Its cutover said that both sides were equal, and Redis still had the old value. The same held for a key that never fits, such as a list.

**Why no export can decide.** Take two histories after the same import. In one the key is never touched, and Redis has the only copy. In the other it is written and deleted, and Redis's copy is stale.
Nodes purge the tombstone after about two minutes. From then on no read, scan or feed tells the histories apart, and Redis is the same in both. So an export does the same in both, and is wrong in one.

To tell them apart, the nodes must keep something. These lost, by reasoning:

| Design | Why not |
|---|---|
| Trust a tombstone that is newer than the import | It works for two minutes, which would pass the test and cure nothing |
| Have the import register a named consumer, so that deletes are kept | Every delete of the whole cluster would take memory, for users who may never export. It still ends after 30 days, or when an index is 80% full |
| Store a placeholder that a write replaces | Applications would see it. One that reads as absent is a new kind of value, which every read, scan, backup and purge must know |
| Delete all left-out keys from Redis | That erases the only copies, which was the earlier bug |

**Fix.** The export lists what it spares, drops a key from the list once the cluster writes it or Redis lacks it, and leaves the rest to the operator.

**Cost.** Whoever gave `--allow-omissions` on the way in gives it on the way back too. An operator who accepts a stale key keeps it.

**Tests.** `MigrationIT.theWayBackNamesALeftOutKeyThatTheClusterMayHaveHadAndLost`, which failed without the fix. It replaces an expected failure that asked for the key's deletion. Two tests that keep such keys now give the option.

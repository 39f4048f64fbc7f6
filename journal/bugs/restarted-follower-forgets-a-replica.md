# A follower that was restarted in a split cut over beside a replaced primary

**Fixed.** Followers keep the servers that they know in the cluster, and the next one starts from that.

**Found by** an independent tester (a model), in [the fix for a running follower](migration-calls-unequal-sides-equal.md).

**How it showed.** A replica was cut off, and `import` or `export` was restarted. Its cutover succeeded without hearing from that replica, which Sentinel might have promoted.

**Cause.** A primary stops listing a replica that is cut off, and only the follower's memory had it.

**Fix.** `KnownServers` saves the addresses, and the ids of their histories, by which a promoted replica is known for one of ours. Each line names its follower, which removes a predecessor's lines only after writing its own. So a frozen follower can't erase what its successor knows.
An abandoned migration's lines count for the next one from the same URL. A Redis Cluster needs none, since a server that is cut off says so.

**Cost.** One more key while a migration from a replicated Redis runs. A restart no longer clears a dead replica, so its cutover needs `--stopped`.

**What is left.** The very first follower, if it starts during a split, has no way to hear of the other side from the server that it is given.

**Tests.** `MigrationIT.aRestartedFollowerStillWaitsForAReplicaThatIsOutOfReach`, in both directions, and `aRestartedFollowerFindsAReplicaThatWasPromotedMeanwhile`. They failed without the fix.

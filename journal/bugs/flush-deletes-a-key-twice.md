# One `FLUSHDB` deleted a key twice

**Found by** an independent tester (a model), with a linearizability check of mixed load.

**How it showed.** On slow nodes, a client saw its key flushed and took it with `SET NX`. The value vanished, and a second `SET NX` got `OK` too.

**Cause.** If any delete of a page was refused, `WalkCall` listed the page again, and deleted all that it found. That included keys which it had deleted already, and which had been written since.

**Fix.** A page is listed once. It keeps the keys whose deletes were refused, and tries only those again.

**Elsewhere.** Backups by scan, imports and a standby's scans repeat only a listing that failed, before anything was done with it. A mirror's sweep lists again after a restart, but only the mirror writes there.

**Test.** `KeyspaceTest.aFlushThatTriesAKeyAgainDeletesNoOtherTwice`.

**Cost.** A page's keys stay in memory between its tries.

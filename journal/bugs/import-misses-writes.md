# `import` was silent about writes to its source

**Found by** a checker (a model) of the documents' caveats.

**How it showed.** A client wrote to Redis throughout an import, which exited with 0.

**Cause.** It is one pass, and nothing looked for writes behind it.

**Fix.** `WriteCounters` compares each server's count of changes before and after the whole pass, and the command exits with 1 if it moved. Expiries don't move it. `--allow-writes` accepts such a copy.
A save resets that count. Then the counts of calls decide, and the server is asked which of those commands can write.

**Dropped,** on paper. The replication offset stands still on a server without replicas. The counts of calls alone would need a new right for every import.

**Tests.** In `ImportIT`: `aSourceThatIsWrittenMeanwhileFailsTheImport` and `aSaveAtTheSourceNeitherHidesAWriteNorCountsAsOne`.

**Cost.** The counters are the whole server's, so writes to other databases, or outside `--match`, fail it too. So does a save, for a user who may not run `COMMAND INFO`. A source that shows no such counters [fails it too](import-takes-unknown-for-safe.md).

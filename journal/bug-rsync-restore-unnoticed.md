# A restore with `rsync` passed for the original folder (partly open)

**Found by** an independent tester (a model) of the operators' tools.

**How it showed.** One node was put back with `rsync -a --delete`, and another had lost its disk. `status` was healthy, and all 200 keys changed since the backup had their old values.

**Cause.** [`origin`](bug-old-copy-unnoticed.md) never changed, so `rsync` skipped it.

**Fix.** Each start makes it anew, with a later time of change. So a restore from before that start replaces it, and also shows if it writes into the existing file.

**Test.** `OriginTest.aBackupFromBeforeTheLastStartIsACopyThoughOnlyChangedFilesArePutBack`.

**Cost.** Two syncs for each shard after a start.

## Still open

No cure was built for either.

- A backup taken since the node last started has the same `origin`. Renewing it on a timer would only shorten that window, and tying it to the manifest needs both to change in one step.
- A copy taken under 0.2.0 has no `origin`, just like the folder that is being upgraded. A file that was created after its last change would show a copy that kept its times,
  but also a folder that was rightly moved. `aCopyOfAFolderFromAReleaseWithoutMarksIsOne` is expected to fail.

# A restore with `rsync` passed for the original folder (partly open)

*[Old copies](../old-copies.md) supersedes `RestoredFiles`, and what was still open.*

**Found by** an independent tester (a model) of the operators' tools.

**How it showed.** One node was put back with `rsync -a --delete`, and another had lost its disk. `status` was healthy, and all 200 keys changed since the backup had their old values.

**Cause.** [`origin`](old-copy-unnoticed.md) never changed, so `rsync` skipped it.

**Fix.** Each start makes it anew, with a later time of change. So a restore from before that start replaces it, and also shows if it writes into the existing file.

**Test.** `OriginTest.aBackupFromBeforeTheLastStartIsACopyThoughOnlyChangedFilesArePutBack`.

**Cost.** Two syncs for each shard after a start.

## Backups that leave `origin` as it is

Two kinds still passed: one taken since the node last started, which has the same `origin`, and one taken under 0.2.0, which has none.

**Fix.** A restore creates files now, and gives them their old times of change. A file that a node makes is never changed before it is created. So a folder is a copy if one of the store's files was created
after the last change of any, and after `origin` (`RestoredFiles`). A folder that was moved, and has been used since, passes. The node empties `origin` before it opens the store, whose first write hides the sign.
Without `origin`, this applies only to data formats from before 4, since otherwise an operator has deleted it to vouch for the copy.

An independent tester (a model) of this fix showed that a saved `manifest-a.bak` made a sound folder a copy. Only the store's own names count now.

**Tests.** `RestoredFilesTest`. On real processes, both kinds beside a wiped disk now refuse all 200 reads, and the first heals by itself if the other disks are sound.

**Cost.** Folders of 0.2.0 that are copied and then upgraded, with no run between, wait until the operator vouches for them, as `status` advises. So may a folder whose clock was set back just before its node stopped.

## Still open

- A backup from since the last start, if it is written wholly into the existing files, as by `rsync --inplace`, or if the files that changed come back with new times of change.
  Only the time of last status change shows the first, and `chown -R` moves that too. `aBackupFromSinceTheLastStartThatIsWrittenIntoTheExistingFiles` is expected to fail.
- A copy from 0.2.0 that did not keep its times of change. It looks like a folder whose node has just stopped.

# A resumed backup hid a failed sync

**Found by** a reviewer of the code (a model), and on real processes by an independent tester (a model) of the operator's tools.

## How it showed

A backup's thin volume was full for a moment, and the backup was interrupted later. Run again, it reported success, and `restore --check` passed. After a remount the file was damaged after 167 of 3,000 keys.

## Cause

Linux tells one sync that a write has failed, and then keeps the pages in its cache as if they were saved. The first run kept that error to itself until its end. The second read the earlier part from the cache, and its own sync had nothing to report.

## Fix

A run trusts only what it reads from the disk. It syncs the partial file, drops its cached pages, and resumes from the last checkpoint that it can then read and verify. A failed sync also ends a run at its next checkpoint.

| Attempt | Result |
|---|---|
| Cut or delete the file when a sync fails | Not enough, on paper: the run can be killed first, or the kernel's own write can fail after it |
| Write the earlier part again | It needs as much writing as a new backup |
| Read with direct I/O | Some file systems lack it |
| Drop the cache, and treat only damage as the end | The test failed: the lost blocks gave read errors. Those now end the kept part too |

The other files that tools call saved were reread: cursors, `rejoin --save`, backups by scan, users and keys. Each is a new file that one process writes, syncs and then names, so none takes up an earlier run's bytes.

## Test

`FailedSyncTest`, on a loop device whose pool runs out. Before, it found the backup damaged after 15 of 40 keys.

## Cost

A resumed backup reads its earlier part from the disk, even if that was cached. Whoever takes a backup from a pipe must sync it.

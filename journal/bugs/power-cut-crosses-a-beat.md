# A power cut made a sound folder a copy, on ext4 without a journal

**Found by** an independent tester (a model) of [the file that is made anew each second](restores-in-place.md).

**How it showed.** Nodes with two shards lost power under load. After 2 of 13 cuts, one said that its folder was a copy, and its partitions waited for the operator. Release 0.4.0 did so after none of 18. Nothing was lost. Journalled ext4, XFS and btrfs raised no alarm.

**Cause.** Without a journal, a folder's names and its files' inodes reach the disk in any order. The check believed names that had never been synced.

| After the cut | Fix |
|---|---|
| `beat` led to the other shard's new file, which had taken its freed inode. By reading, it could also lead to a new beat whose time was not yet on the disk | The draft is synced before the rename, and the old file is held open until the folder is synced (`Replacement`). That sync can fail, so a file that holds anything but a beat's text also shows nothing |
| A deleted run's name did the same, and the ledger still had its line. 0.4.0 has this fault too | The ledger judges only files that a manifest lists (`ListedFiles`). Their names are durable, and the store deletes the rest |
| By reading, `origin` could be crossed too, or be missing because its old inode was marked as deleted before the folder was written | The old one keeps a second name until the folder is synced |

**Not taken.** Passing over a file with two names misses one whose other name was not yet on the disk. A sync of the folder at each deletion misses the name of a new file whose inode is not yet written.
Neither `beat` nor `origin` can be saved in place, as the control files are: a new time of creation is their purpose.

**Cost.** Two syncs a shard each second, off the shard's loop. A start reads both manifests once more. On a disk whose syncs fail or hang, `beat` is not renewed.

**Tests.** In `FileLedgerTest`, `aBeatThatAPowerCutHasCrossedWithAnotherFileMakesNoCopy` and the one after it failed before. So did the order of syncs in `ReplacementTest`.

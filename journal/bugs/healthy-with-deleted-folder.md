# A node ran on in a deleted folder, and stayed healthy

**Found by** an independent tester (a model) of the operators' tools.

**How it showed.** Each node's folder was deleted in turn while it ran, with `status` healthy in between. After a restart no node knew its cluster, and no key could be read.

**Cause.** The disk's checkup writes and reads through an open descriptor, which works on a deleted file. `FileDisk` made a missing folder again. Only the scrub looked at names, once a pass, and it told nobody.

**Fix.** Two watches, each twice a second.

- `FolderWatch` ends the process if the lock file or a subfolder is no longer the same inode, or a control file has gone. `FileDisk` makes its folder only once.
- `FileWatch` lists a shard's folder. Deleted segments, runs and manifests are written again, deleted blank files are dropped, and the shard is not whole meanwhile.

Exiting for any missing file would have been simpler. But someone who deletes `log-*` on all three nodes, taking them for logs, leaves the only copies in the open descriptors (R11).

The first version never let go of a deleted spare segment that an idle log had yet to pass, so the shard stayed in doubt for ever. Two of 6,200 seeds found that.

**Tests.** `DamageTest.anIdleStoreGetsOverTheDeletionOfAnyOneFile`, `LostFolderIT`, `FolderWatchTest`, and `HealthScenariosTest.filesThatAreDeletedUnderARunningNode…`. Seeds now delete files under running nodes.

**Cost.** A listing of each shard's folder twice a second, off the loop. A loss can go unseen for half a second. A single file that is replaced by another of its name is not seen until it is next opened.

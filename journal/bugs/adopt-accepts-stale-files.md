# `node adopt` took stale files, since all store files of one length had one checksum

**Found by** an independent tester (a model), on real processes. Release 0.5.0 has it.

**How it showed.** Folders were copied while their nodes served, and topped up after the hand-over by a pass that skipped existing files. `adopt` accepted all three.
`status` was healthy, with 500 overwrites undone, 500 deleted keys back and 200 new keys gone.

**Cause.** The mark listed each file's CRC-32C. A store's file is a row of sectors that each end in their own CRC-32C, and the CRC of a message followed by its CRC is a constant.
Logs and manifests are rewritten at a fixed length. The test had used a file of plain text.

**Fix.** The mark lists SHA-256 digests. A mark of 0.5.0 is still checked by its CRCs, since the original may be gone, and so has the old weakness.

**The other checks.** Only [a backup's](backup-misses-entries-that-were-cut-out.md) also took in its own values. A manifest's and the saved cache's cover payload without the sectors' CRCs. A sector's stamp ties it to its file and place.
A control file, the disk's limits and a cursor have one CRC each. Pages and `import` use unrelated hashes.
A stopped node's real logs, manifests, cache and Raft file were then changed in ten ways: a flipped bit, and sectors that were swapped, zeroed, removed or cut off. No read was wrong, with one of the two other nodes paused.

**Tests.** In `FolderMoveTest`, `aCopyIsRefusedIfAStoresFileWasWrittenInPlaceSince` and `aHandOverByThePreviousReleaseIsCheckedByItsCrcs`.

**Cost.** SHA-256 takes more CPU than a CRC, so the files are now read on all cores. The `node adopt` of 0.5.0 refuses a folder that this release has handed over.

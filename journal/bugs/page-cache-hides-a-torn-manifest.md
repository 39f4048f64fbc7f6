# A failed sync, a restart and a power cut lost both manifests

**Found by** a developer (a model), who followed two leads from reading: what a start trusts after a failed sync, and torn saves of a manifest of many blocks.

**How it showed.** In the engine's rig, with buffered I/O: the sync of one copy fails, the process restarts, and the power fails during its first save. Neither copy is sound, and the store starts empty. That counts as a lost disk, so it was never silent.

**Cause.** After a failed sync, Linux keeps the pages and calls them clean. The start read a sound copy that was torn on the disk, synced it to no effect, and overwrote the other.
Control files had the same flaw. A node also acted on a control file that it had loaded, though a power cut could still undo it.

**Fix.** The log's rule now holds for all three: what a start relies on is written again, byte for byte, and synced. That is skipped where the other copy is torn, since the first was durable before that write began.

**What was sound.** The log: `RandomFaultsTest.whatAStartFindsAfterFailedSyncsSurvivesAPowerCut`. And a torn save by itself, since one checksum covers all blocks: `ManifestFilesTest.aPowerCutLeavesTheLastSaveOrTheOneBefore`.

**Tests.** `ManifestFilesTest.soDoesOneAfterARestartThatFoundACopyOnlyInThePageCache` and `SavedFileTest.norDoesOneUndoWhatARestartHasLoaded` failed without the fix. It was not tried on a real device.

**Cost.** One more write and sync of a manifest, and of each control file, at a start.

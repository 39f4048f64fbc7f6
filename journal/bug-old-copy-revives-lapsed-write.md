# An old copy of a disk brings back a failed write over a later conditional one

**Found by** a developer (a model), in seed 8202799 of the simulator with `--conditional`. It has not been tried on real processes. **It is open.**

**How it shows.** A `SET` ends uncertain, stored on one node only. That node's disk is copied, and then wiped. A conditional write of the key is acknowledged.
The disk is put back to the copy, and repair spreads the failed value over the later write.

## Cause

A conditional write waits until an earlier [reservation](bug-failed-write-outranks-later.md) is stored or has lapsed. It lapses once none of the three holds the value, which the wipe makes true.
The result then ranks just above its base, and so below the failed write. Nothing records that the version lapsed, so repair takes it from the old copy like any other. A later plain write outranks it, and is safe.

## Fix

None has been tried. One might store the base again above the lapsed version, or refuse lapsed versions from a copy that is known to be old.

## Test

`LapsedWriteScenariosTest`, which is expected to fail.

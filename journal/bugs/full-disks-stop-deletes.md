# Full disks refused every delete while an image was written

**Found by** an independent tester (a model), on release 0.5.0.

**How it showed.** Three nodes held 300,000 keys of 1,000 bytes, and another program filled their disks. After a minute of 2,000 deletes a second, every delete was refused as busy, for up to 40 s at a time.

## Causes and cures

Deletes use up blank files, and only an image brings those back. Five things made them wait for a time that grew with the keys.

| Cause | Cure |
|---|---|
| The image began only when the spare files were gone | A merge begins once flushes hold as many files as are still spare |
| While an image was written, room for a whole further one was set aside. So no flush could run beside it, and the log got no file | The files that it has taken count as its room. After a crash they become blank ones again, so the reserve's rule still holds |
| The room between two images was at most 32 MiB, so a delete's share of the next image grew with the keys | It is at least a quarter of the image |
| The image was paced without regard to the deletes | It keeps step with them: a step waits for no turn while the image has more of its way to go than the spare files have (`Image`). So does a flush, once no room is left |
| The replaced runs were written out again, all at once and paced, so no file came back until nearly all had | A sound run needs only a new label, as its sectors are stale under any other stamp |

A start had the last fault too, since it writes the reserve out again. On a tight disk it now does so one file at a time and unpaced, and the files that are yet to come count as the image's room.

## What went wrong on the way

With flushes going on beside a merge, a disk that was tight but not full counted as full for some seconds of it, and `FullClusterTest.soShouldDeletesOfKeysThatAreAsLongAsTheirValues` failed. The test for a full disk had counted blank files alone. It now counts the image's files too.

## Options that were not built

- **Free each old file as the image passes its partitions.** That would need almost no reserve, but 0.5.0 could not open such runs.
- **Raise the scheduler's floor.** The pace that is needed depends on the deletes and on the keys' length, which only the store knows.

## Tests

`UpkeepDebtTest.fullDisksGoOnTakingDeletes` was expected to fail, and now passes. `EmptyingTest.deletesNeverWaitForAnImage` makes paced steps so slow that an image would take minutes, and bounds the bytes written for each delete. Without the cures, its four cases refuse 38,000 to 76,000 deletes.

On real processes, the tester's case refused none of 240,000 deletes, in each of two runs. No larger image was run there.

## Cost

A shard whose image is over 128 MiB holds up to a quarter of an image more in blank files, which is 12 bytes for a key of 12. The point at which it counts as full is the same.
On a tight disk, images come about twice as often, and one that is behind competes with reads. That was not timed. No format changed.

## What is left

Deletes that come faster than about a sixteenth of the entries that an unpaced image writes will still use the room up. They then wait for the rest of that image, at the disk's speed.

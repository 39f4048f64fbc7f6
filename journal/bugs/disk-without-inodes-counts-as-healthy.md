# A node that could make no file counted as healthy

**Found by** an independent tester (a model) of disks and health, on real processes.

## How it showed

Another program used up a node's inodes. The node then lacked 192 of 200 acknowledged values, while `status` said healthy and called a peer safe to stop.

## Cause

Health was judged by the log and the free bytes. The log overwrites files that exist, and the free bytes show neither inodes nor quotas. Three other jobs retried for ever without telling anyone: making a segment, writing a run, and saving the manifest.

## Fix

Each job that retries now counts in `Checkup`. If one fails for two seconds, whatever the error, the disk counts as failing.

If the error is `ENOSPC` or `EDQUOT`, the disk at once counts as having no free byte. The store then lives in its reserve, as on any full disk, so deletes go on. Either state lasts until a file of a segment's size has been made, which is tried at each tick.

| Attempt | Result |
|---|---|
| Count any lasting failure of new files as a full disk | Built, and it failed twice. The log had used up the reserve before the failure counted as lasting, so deletes stopped. A disk that fails every write was called full |
| Read the free inodes from `statvfs` | It would miss quotas, and some file systems always show none |

## Tests

`TroubleTest.aDiskThatShowsFreeSpaceButGivesNoneIsFullAndTakesDeletes`, and two scenarios in `SickNodeScenariosTest`, failed before. `aStoreThatCannotMakeOneKindOfFileIsFailing` covers each kind of file. The breaks are in `sim/teeth/health.txt`.
The random seeds' disks now run out of inodes, reach a quota, and withhold a manifest.

## Cost

A node notices only when it needs a file. Until then it has stored everything, but an idle one passes for healthy. One `ENOSPC` on a disk with room makes it count as full for about two seconds.

# A loss repeated an earlier one's mark, and the mirror overwrote the last copies

**Found by** an independent tester (a model), on real processes of 0.5.0.

**How it showed.** A primary accepted a loss, and later went on from folders that had been copied before it. The mirror ran on, and put the old values over the standby's new ones. A consumer was not told to list again, and a chain of backups restored keys that were gone.

**Cause.** The feed knew a loss by its mark, which starts from the map's count. The count had gone back with the folders, so both losses had one mark.

**Fix.** A loss gets a name: its time in milliseconds, and 20 bits of a digest of the stores' random openings. The feed gives that in the mark's place, so cursors, checkpoints and backups keep their formats. Members that record one loss at once settle on the highest of their names.
A loss that has no name goes on under its mark, so the cursors of 0.5.0 stay good.

**What lost.** Random bits in the mark alone: only 16 are free, and 0.5.0 reads the rest as a count. The order's token: a forced adoption has no order.

**Cost.** The feed gives names only for losses since cluster version 5, since a replica of 0.5.0 would give the mark, and the two votes would never combine. Below it, the mark's free bits take some of the order's token, or of the time. Two losses there share a mark by a chance of one in 16,000, or in a few hundred if both are forced adoptions after a counted loss.
A consumer that reads in the moment before the members have settled on a name lists the partition twice.

**Tests.** `aMirrorStopsAtALossThatRepeatsAMark` and `aConsumerListsAgainAtALossThatRepeatsAMark`, in `RestoredSourceScenariosTest`.

# More ways in which a full disk jammed

An independent tester (a model) of [the reserve](full-disk-stops-deletes.md) found the first two on real processes, and gave the next two as leads. The simulator showed the last.

| How it showed | Cause | Fix | Test in `EmptyingTest`, unless named |
|---|---|---|---|
| After some 20,000 deletes of absent keys, no delete passed | Their tombstones lengthened the image past the blank files | The image of a full disk may grow by an allowance. Past it, such a delete is refused at its first step | `deletesOfAbsentKeysLeaveRoomForOthers` |
| A disk that 0.2.0 had filled could not be emptied | Its three blank files were all set aside for an image that they could not hold, so cleaning never ran | If a shortage outlasts an image, cleaning may take any blank file | `aDiskThatWasFullBeforeItHadAReserve` |
| A purge hung the log for good | An image held the blank files, and waited for more removals than the log had room for | Removals are logged only as they fit in the log's next file, and a run waits for no later change. A purge now waits for room, where it threw its proof away | `aPurgeThatBeginsAsAnImageEnds` |
| A survey of tiny values took many times its memory | It held all of a segment's values | It hands them out in turns | `SurveyTest` |
| One replica kept a key's pin for good | It began to close the round just after the others had, and they refused its new pin | A pin that replaces a record draws on the reserve | `FullDiskScenariosTest`, seed 5 |

A delete of an absent key is refused, and not answered without a tombstone, since it must outrank any failed write.

## A log that stalled from the start

On real processes with three shards, one node's log stalled after an upgrade, and `status` said that its disk returned errors. A developer (a model) found a cause in the engine's rig, which needs no upgrade.

| Cause | Fix | Test |
|---|---|---|
| A store that opened with room deleted its blank files, and then made new ones. If another shard or program took the room in between, it had no reserve, or no file at all | It keeps the files, and writes them out again in place | `aDiskThatFillsJustAsTheStoreOpens` |
| Any error during a stall made it "returns errors", and "no space" is an error | A log that waits for a file, with no room to make one, is "too full even for deletes" | `TroubleTest` |

## Attempts that failed

- Admitting such deletes while four files were spare. That number swings between one and four even on an idle disk, so small stores refused them all.
- Leaving a starved store's last blank file to the flush. Deletes took the one before it, and cleaning never began.

## Cost

On a full disk, deletes of absent keys are refused past the allowance until tombstones are purged, in two to four minutes. No speed, and no format.

## What is left

- A disk that 0.2.0 filled may still need some free space if its values are under about 150 bytes: each delete takes more room than it frees, and no image fits. `tinyValuesOnADiskThatWasFullBeforeItHadAReserve` is expected to fail, and passes with 100 bytes for each key. Rewriting the runs one at a time would help only where there is no large first run, and was not built.
- With several shards, 0.2.0 left room for one shard's reserve only, and after the upgrade the first shards to open take it. A shard that gets too little is in the state of the test above. With three shards and 200-byte values on real processes, 29,200 deletes of 210,240 passed before one log jammed: 11.5 MiB were free, and each shard needed about 7 for an image. Shards that took turns with the free space might get by, but they know nothing of each other.
- From reading: a pin that reached one replica only before the other two filled stays there, and that replica abstains once the key is due. The drop of a partition met an image as a purge did, and [no longer does](drop-jams-a-full-disk.md).

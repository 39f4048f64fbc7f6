# A restore brought a finished migration back, and a refused follower ended a running one

**Fixed.** Neither was released.

**Found by** an independent tester (a model).

**How it showed.** A backup from before a cutover was restored. A supervisor's next start of the follower then resumed, and undid 200 of 200 new writes. Separately, a follower with another URL was refused, but the running one lost its claim.

**Cause.** The claim is a key, and `restore` wrote it like any other. And a claim for another Redis was taken for one that had come from another cluster, and replaced.

**Fix.** `restore` leaves that key out, which covers backups that already have it. A claim names its cluster by itself, and any other migration of this cluster is refused.

**Cost.** After a restore, an unfinished migration must start anew, with `--overwrite`.

**Tests.** `ClaimIT.aRestoreDoesNotBringAFinishedMigrationBack` and `aFollowerOfAnotherRedisLeavesTheRunningOneAlone`. Both failed without the fix.

## An export outlived a promotion

The same tester froze a primary's region with its `export`, promoted the standby, and exported from there. After the cutover the old follower thawed, and undid 100 of 100 writes in Redis. It checks its claim in the old primary, and the new follower had replaced only the mirrored copy.

Nothing in the new primary can end that follower. Closing its connections would not do, since it makes new ones. A mark in Redis would, but it would have to stay among the user's keys for ever, and survive their flushes. So an export now refuses to start beside the notes of another cluster's, until the operator has ended that follower and deleted them. `ClaimIT.noExportStartsBesideOneOfTheClusterThatThisWasCopiedFrom` shows it.

## The first fixes fell short

A second tester (a model) broke them in two ways, on real processes.

| How | Why | Now |
|---|---|---|
| The claim returned through a standby that was behind at the cutover, and a switch back. A restarted follower undid 200 of 200 writes | Only `restore` left the key out | A mirror deletes it instead of copying it. `StandbyScenariosTest.aStandbyNeverHoldsTheClaimOfAMigration`, and its break |
| After a restore into a new cluster, the old export undid 100 of 100 writes in Redis | The guard went by the claim, which `restore` now left out | It goes by the notes of written servers, which are always copied |

# After all nodes moved by copying, the originals start again as a second cluster (open)

*[Old copies](../old-copies.md) supersedes this page: a hand-over now marks the originals.*

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** Every node's folder is copied to a new machine, as the manual says. Later the old machines reboot, and start their nodes. Clients that still use the old addresses read old and deleted values, and their writes never reach the moved cluster.
If even one node stayed where it was, the originals hear of their successors from it, and end.

**Cause.** The originals see just what they would after a restart of the whole cluster, in which they must serve. Nothing on their disks or at any address that they know has changed.

**Why it is not cured.** Only the copies know, so they would have to call their former addresses for ever, and end whoever answers. But the same steps make a copy of a cluster for a trial, after which the originals start again on purpose.
The trial would then stop the real cluster. Nor would calls reach originals that start while the copies are down or cut off.

**What was done.** The manual now tells the operator to disable the originals first.

**Test.** `NewAddressesTest.originalsThatStartAgainAfterTheirCopiesHaveTakenOverServeNothing`, expected to fail.

# Every node works for every move, and more in a larger cluster (open)

**Found by** an independent tester (a model), in one run of release 0.5.0 on about 1,000 small nodes.

**How it shows.** Adding 39 nodes and removing 16 moved about 50 MB, but took 344 versions of the map, and the removal took 199 s. The removal of 306 nodes had not ended after 14 minutes. The control loop had 341 of one busy node's 419 samples of CPU, and about 0.1% of requests failed. Nothing was lost. The machines were shared and their network slow, which may explain some failures.

**Cause,** by reading. Every node receives each version of the map, and saves the whole file, which had 213 KB. Most samples read or wrote control messages, and 89 compared all members in `HeldMap.hasSavedMembers`.

No fix has been tried.

**Test.** None. `ScaleTest` counts a calm node's messages at 1,000 nodes, but nothing counts its CPU or its writes during moves.

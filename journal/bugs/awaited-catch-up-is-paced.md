# A catch-up that requests wait for is paced as background work

**Found by** [the check of 0.4.0](../release-check.md).

**How it showed.** After all three nodes were stopped, starved nodes served almost nothing for 100 s. An independent tester (a model) saw 30 to 40 s on four busy cores.

**Cause.** A shard listed eight partitions at a time, and its peers answered in the scheduler's slices. That protects the requests which two other replicas serve, but here there were none.
With 2,048 partitions and two peers it is 512 round trips in a row, which is 100 s if late loops make each take 200 ms.

**Fix.** A replica that does not see two others voting lists in a line of its own, 64 partitions at a time, and asks as foreground work (`CatchUp.isAwaited`). A node of 0.4.0 answers that at once too.
What must be listed before a vote is unchanged.

**Attempt that was narrowed.** It first covered the founding of a cluster too, for which no request waits. That shifted the timing of every simulated cluster, and
`FullClusterTest.aFullNodeThatRestartedWhileItWasLeftOutHandsOver` failed in 1 seed of 70, against none. Its node, with no free byte, came up too full even for deletes, which the manual allows.
We did not find what decides that.

**Test.** `LateLoopsTest.nodesThatAllRestartDoNotCatchUpAtTheBackgroundsPace`. With 256 partitions and round trips of 100 ms, all vote within 3 s, and took 8.

**Cost.** While such listings run, they compete with the requests for a node's other partitions.

**Not changed.** Values are still fetched at the pace of repair. So is the rebuild of a lost disk, though its partitions wait for it if a second node is down.

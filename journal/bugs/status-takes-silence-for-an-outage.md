# `status` takes a late answer for an outage (open)

**Found by** an independent tester (a model), in one run of release 0.5.0 on about 1,000 small nodes.

**How it shows.** While nodes were added and removed, `status` took up to 29 s. It named up to 200 running nodes as silent, and counted 225 to 388 of 2,048 partitions as unavailable, while about 0.1% of requests failed. Its JSON also left out `movesLeft` at times.

**Cause,** by reading. `status` asks every node itself, and counts one whose answer it lacks as down.

No fix has been tried.

**Test.** `StaleViewsTest.statusCountsNoPartitionThatIsServedAsUnavailable`, which is expected to fail. It keeps the command's questions from two of three nodes that serve, so it shows the miscount, and not why answers come late.

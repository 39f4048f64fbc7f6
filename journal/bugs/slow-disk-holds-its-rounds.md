# One slow disk makes conditional writes end uncertain (open)

**Found by** an independent tester (a model).

**How it shows.** One node's syncs took 700 ms, while clients of the other two sent `INCR` and `SET`. In each of nine such spells, up to six of 48 counters got `UNCERTAIN` after 1.5 s. Without the `SET`s, none did. No answer was wrong.

**Cause,** by reading. On 0.5.0, a reservation that lapsed at the slow node saved the partition's state, and `Partition.call` sends nothing during a save. So a round there could not send its next step. Its proposer still reported that it was working, and the coordinator stayed with it until the deadline. Chains have replaced rounds in 0.6.0, and show it less often.

No fix has been tried.

**Test.** `OneSlowDiskTest`, which is expected to fail. It runs chains, and hangs one disk after another.

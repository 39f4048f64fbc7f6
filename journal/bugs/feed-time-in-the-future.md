# The feed's time could lie in the future

**Found by** a model that read the code, and then shown in the simulator.

**How it showed.** One node of the source was down, and another's clock was an hour fast. `promote` said that the standby had every write up to an hour from now, though its mirror was dead and a write was missing. `FeedCursor.asOf` said the same.

**Cause.** While two clocks disagree, a replica shows the latest that the time may be, marked as unsettled. That is the safe side for asking whether a value may have expired. The feed dropped the mark, and used it where only the earliest is safe.

**Fix.** The feed, the gates' replies and the consumers' holds all use `AgreedTime.leastMillis`, the lower bound of the same comparison. With three clocks that is the median, as before.

**Options that were dropped,** on paper. To move the time only while it is settled would stop it for as long as a node is away, and a first copy would never count as finished. The time that expiry has proven is safe too, but lags by a ping or more.

**Test.** `PromotionScenariosTest.oneFastClockOfTwoDoesNotPutTheCheckpointInTheFuture`.

**Cost.** While a node is away and another's clock is slow, the lag looks longer by that clock's error. The cure is in the source's nodes, so it holds once they are upgraded.

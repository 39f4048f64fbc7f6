# A named consumer kept the records of conditional writes

**Found by** a developer (a model), who listed it as a known issue.

**How it showed.** While a consumer or a backup held a purge back, each key that had a conditional write kept its hidden record. A daily one could double the index of busy hashes. The hold then gave way for lack of room, and the consumer had to list everything again.

**Cause.** One purge took both tombstones and records, and the feed judged a cursor by that purge's era.

**Fix.** While the saved mark waits for a consumer, later marks go through the same proof and take only records. To the replicas that is an ordinary purge whose tombstones are slow to go, so a copy that misses it still drops its records.
`Eras` also has the era of the last purge of tombstones, by which the feed and the saved mark go. It waits for cluster version 4, since 0.4.0 would take the tombstones too.

**Dropped,** on paper: purging records without telling the peers. An old copy could then bring back an open record whose successor is gone.

**Tests.** `FeedScenariosTest.aNamedConsumerHoldsBackNoRecordsOfConditionalWrites` and `recordsThatGoTakeNoDeleteFromANamedConsumer`, with breaks in `sim/teeth/held-records.txt`.

**Cost.** One more field in a partition's saved state, which is absent until it is used. Eras now go on while a consumer waits, as they do with none. The first records after a hold begins stay for two more eras.

# Busy nodes stop purging, so expired keys fill the index (open)

**Found by** an independent tester (a model), on release 0.5.0.

**How it shows.** Three nodes of one core took 10,000 new keys a second, each of which expired after a second, beside as many reads as they could serve. Almost no tombstone was purged. After six minutes the indexes were full, and over 300,000 new keys were refused. With few reads, purging kept up.

**Cause,** by reading. Each step of a `Proof` waits for a pull that reaches the head of both peers' logs. Each replica makes its own tombstones for expired keys, so digests differ, and those pulls list every key. They are routine repair, which gets only 200 µs in each turn of a busy loop. Nothing raises its urgency as the index fills.

No fix has been tried.

**Test.** `UpkeepDebtTest.busyNodesPurgeExpiredKeys`, which is expected to fail. Tasks take no simulated time, so it stands in for a busy loop with one that runs only every 5 ms. Its pages and eras are short. With a twentieth of the writes, the same loops purge in time.

# A script over many long, similar strings passes its limit (open)

**Found by** an independent tester (a model).

**How it shows.** A script compared a set of 4,400 JSON records with 8,800 arguments. Each had 211 bytes, and they differed only in an id of four. Every call was stopped at 250 ms of CPU time, and nothing was applied. Redis 7.0 took 20 ms. With a random note in each record, all calls were answered.

**Cause,** by reading. Stock Lua 5.1 hashes only about 32 bytes of a string, evenly spaced. Strings that differ between those share one chain, so the cost grows with the square of their number. Redis changed its Lua to hash every byte, and the bundled library is the stock one.

No fix has been tried.

**Test.** `SimilarStringsTest`, which is expected to fail. It shows the shared chain by the order of a table's keys, and measures no time.

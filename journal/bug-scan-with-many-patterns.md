# One SCAN with many patterns froze a node

**Found by** an independent tester (a model) of the guards and limits.

**How it showed.** `SCAN 0` with 29,000 `MATCH` options of 1 KiB held a shard's loop for 25 to 34 s.

**Cause.** Every pattern was compiled, though only the last counts, and compiling took 256 steps for each `?`. A pipeline of `CONFIG GET`s or `SCAN`s could cause the same cost in smaller pieces.

**Fix.** Only the last pattern is compiled, in time proportional to its length. `Glob` builds the row of a byte when a key first has it. A connection that is being refused stops for its turn
once it has built 512 KiB of large replies, such as those of `SLOWLOG GET`.

**Test.** `LimitsTest.onlyTheLastOfAScansPatternsIsLookedAt`.

**Cost.** None.

# One SCAN with many patterns froze a node

**Found by** an independent tester (a model) of the guards and limits.

**How it showed.** `SCAN 0` with 29,000 `MATCH` options of 1 KiB held a shard's loop for 25 to 34 s.

**Cause.** Every pattern was compiled, though only the last counts, and compiling took 256 steps for each `?`. A pipeline of `CONFIG GET`s or `SCAN`s could cause the same cost in smaller pieces.

**Fix.** Only the last pattern is compiled, in time proportional to its length. `Glob` builds the row of a byte when a key first has it. A connection that is being refused stops for its turn
once it has built 512 KiB of large replies, such as those of `SLOWLOG GET`.

Fifteen other commands and pipelines were then sent at their largest, while another client timed `PING` on a busy machine. Only `DEL` of 700,000 keys held the loop for over 0.4 s: 1.3 s, spent in sorting the keys to find repeats.
`DEL` and `MSET` now hash them, which leaves 0.4 to 0.5 s.

**Test.** `LimitsTest.onlyTheLastOfAScansPatternsIsLookedAt`.

**Cost.** None.

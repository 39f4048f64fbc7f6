# After 64 starts with no catch-up, an intact disk counted as an old copy

**Found by** an independent tester (a model) of the core.

**How it showed.** Two nodes were started and killed 66 times while the third was down. Then every key waited for `accept-loss`.

**Cause.** A cursor names one opening of a peer's store, and the manifest kept only the last 64. A store that no longer knew the opening took itself for an old copy.

**Fix.** The manifest marks the openings in which no position was handed out, and those take up half of the list at most (`Catalog`). A replica hands out none until it has fenced,
unless it is sealed or known bad. Trusting every opening that is too old to be listed would have been simpler, but would let a real old copy pass after enough restarts.

**What remains.** A sealed replica that its partner lists in each of over 30 lives, none of which catches up, can still forget the opening that the third member's cursor names. It is then rebuilt, and nothing is lost. `ForgottenOpeningScenariosTest` is expected to fail.
Marking only the openings in which a replica caught up would cure that, but would forget one that was only listed, after 32 more starts. Keeping both kinds needs a second mark, and so a new data format.

**Test.** `LsmStoreTest.aCrashLoopDoesNotMakeAStoreForgetWhatOthersHaveSeen`.

**Cost.** One more save of the manifest in each life. The mark is the lowest bit of the opening's id (data format 4).

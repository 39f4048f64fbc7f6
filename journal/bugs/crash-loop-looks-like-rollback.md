# After 64 starts with no catch-up, an intact disk counted as an old copy

**Found by** an independent tester (a model) of the core.

**How it showed.** Two nodes were started and killed 66 times while the third was down. Then every key waited for `accept-loss`.

**Cause.** A cursor names one opening of a peer's store, and the manifest kept only the last 64. A store that no longer knew the opening took itself for an old copy.

**Fix.** The manifest marks the openings in which no position was handed out, and those take up half of the list at most (`Catalog`). A replica hands out none until it has fenced,
unless it is sealed or known bad. Trusting every opening that is too old to be listed would have been simpler, but would let a real old copy pass after enough restarts.

**Test.** `LsmStoreTest.aCrashLoopDoesNotMakeAStoreForgetWhatOthersHaveSeen`.

**Cost.** One more save of the manifest in each life. The mark is the lowest bit of the opening's id (data format 4).

## A sealed replica still forgot

A sealed replica that its partner listed in each of over 60 lives, none of which caught up, forgot the opening that the third member's cursor named. Its sound disk then counted as lost.

| Option | Verdict |
|---|---|
| Keep only the openings in which a replica caught up | Forgets one that was only listed |
| A second mark, to keep both kinds | Needs a new data format, and still has a limit |
| **Forget a named opening only once every replica of the shard has caught up** | Built. From then on no older cursor counts against the disk (`Replica.checkForRollback`) |

**Test.** `ForgottenOpeningScenariosTest`.

**Cost.** Until then each such start adds up to 28 bytes to the manifest. On a disk with no free byte, a loop that outlasts the manifest's slack keeps the store from opening until there is room. 0.4.0 reads the longer list.

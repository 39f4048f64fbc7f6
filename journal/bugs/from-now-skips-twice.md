# A consumer that skipped existing keys could skip again

**Found by** an independent tester (a model) of the feed.

**How it showed.** `changes --from-now --cursor FILE` was stopped just after its first line. That key was deleted, and the same command then gave neither a `delete` nor a `relist`.

**Cause.** Events came at once, and the first cursor was saved a second later. A start without a cursor skips to the ends of the logs. In Java the first cursor came in one batch with the first events.

**Fix.** After a skip, the first batch of `ChangeFeed` has no events, and a cursor at the places that it skipped to. The command saves the first batch's cursor at once.

**An option that was dropped.** An empty cursor would be safe too, but the next start would list the whole store, which the option exists to avoid.

**Tests.** `fromNowMissesNoDeleteAfterAKillAtItsFirstLine` and `aConsumerThatSkipsExistingKeysHasACursorBeforeItsFirstEvent`, in `FeedIT`.

**Cost.** One more save. A Java consumer must save that first cursor: one that starts without any can't be told from a new one.

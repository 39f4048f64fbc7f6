# A few hot, large keys kept the feed from catching up

**Found by** an independent tester (a model) of the change feed.

**How it showed.** Eight values of 300 KiB in one partition were rewritten several times a second. `changes --once` and `backup` ran until the writers stopped, and a standby's lag kept growing.

**Cause.** A pass catches up only if one page reaches the log's head. Four such values filled a page, and a rewritten key moves to the head, so no page ever got there.

**Fix.** `Laps` notices when a partition that has not caught up gives a remembered key again, for over 128 KiB in all. Its next pass lists keys without values, which reaches the head, and then reads each at quorum.
No page bounds those values, so each goes to the consumer as it is read, and only while the consumer has room. The cursor moves after the last. Only the consumer changed, so it works with 0.4.0's nodes.

**Not chosen.** If nodes charged a page only for the bytes that it carries, a 0.4.0 consumer could be made to hold gigabytes, and hot values of 200 KiB would still fill every page. A page that grows helps only up to its limit of 4 MiB.

**Test.** The `hotKeys` scenarios of `LargeValueFeedScenariosTest`. They stall the consumer after each step and rewrite every key, so no race decides them.

**Cost.** A quorum read for each key of that pass. If it fails halfway, the keys that it gave come again. A consumer that is slower than the writes to more keys of one partition than a page can list still stays behind, unless it [is to end](backup-chases-writes.md).

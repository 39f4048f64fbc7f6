# A slow clock ended a named consumer's hold

**Found by** an independent tester (a model) of [the fix to the feed's time](feed-time-in-the-future.md), which had caused it. No release has it.

**How it showed.** One clock was two hours slow, and another node was down. A consumer with `--keep 1h` reported. Once the node was back, deletes were purged, and the consumer had to list everything.

**Cause.** The hold's end was counted from the earliest that the time might be.

**Fix.** While the clocks disagree, the hold is longer by their difference, up to 30 days. And a report that is older than its `--keep` leaves a hold as it is, since a slow clock may have dated it.

**Test.** `HoldScenariosTest.aHoldOutlastsASlowClockThatWasOneOfTwo`.

**Cost.** With a fast clock, a dead consumer's hold lasts that much longer. It still gives way when room is short.

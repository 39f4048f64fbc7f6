# Over 15 native links with the largest value at once got one closed

**Found by** the developers, by arithmetic.

**How it showed.** Forty Java clients each put 4 MiB in a loop, with a timeout of 10 s, to three nodes of one shard on three cores. In release 0.2.0 their links were dialled again 1,500 times, and 5 of 42 puts succeeded.

**Cause.** A receiver took a value's whole memory at its first piece and never waited, so the loop's 64 MiB could only be kept by closing a link.

**Fix.** Past 48 MiB a connection stops reading before a new value, and waits in line (`ValueRoom`). An accepted one sends pongs meanwhile, and a dialled one doesn't count the wait as silence.
The two kinds have a line each, and each line may always take in one value, so no loops wait for each other in a circle. The wire format is the same. In the run above no link was dialled again, and 71 of 72 puts succeeded.

**Tests,** in `transport`'s `LimitsTest`: `fortyLinksThatSendTheLargestValueAtOnceAllStayOpen`, `aClientThatIsSentTheLargestValueOnManyLinksAtOnceKeepsThemAll` and `unfinishedValuesShareTheSameBudgetAndGiveWayToOthers`.
The first replaces a test whose senders never finished their values.

**Cost.** Small messages wait behind a value on the same link. Senders that stall within a value are closed after 2 s if others wait, where the shortage used to close them at once. So every twelve of them delay large values by 2 s.
A waiter holds what it has read, up to 64 KiB, so some 200 waiters can still fill the budget.

## Still open, for replies

A shard that owes more than 15 replies of 4 MiB at once closes a link, since they are in memory already. `twentyLinksThatAreAnsweredWithTheLargestValueAtOnceAllStayOpen` is expected to fail.
Forty clients that read such values from real processes all got them. The cure would be for the replica to decline such a read as busy before it fetches the value. That also needs a timer for readers that have stalled, which only the shortage closes today.

## A slow reader under TLS

It is not taken for stalled: `StallWatch` writes a Redis reply in parts of 64 KiB, and a native link sends pieces.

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

## The same for replies

**Cause.** A shard fetched a value as soon as it was asked, so owing more than 15 of 4 MiB closed a link.

**Fix.** A read of a large value first asks its link for room (`Link.hasRoomFor`). Past 54 MiB it waits, holding no value, and is then looked up afresh (`ReplyLine`). Declining it as busy was dropped on paper, since clients would take the replica for overloaded.
Sixty Java clients read 4 MiB values from three real nodes over 1 Gbit/s for 15 s. Before, they opened 529 connections and 16 of 173 reads were refused. Now they opened 178, which is their first one to each node, and 7 of 155 were.

**Tests.** `LargeRepliesTest` in `replica`, and `twentyLinksThatAreAnsweredWithTheLargestValueAtOnceAllStayOpen`, whose server now asks for room as a replica does.

**Cost.** While any large read waits, other large reads on that shard wait up to 1 ms. A value from the disk is dropped and read again if its room has gone meanwhile.

**What is left.** Replies to conditional writes and to other replicas don't wait, and nor do values under 512 KiB. They have the last 10 MiB to themselves, and past that the link that has stalled longest is closed.

## A slow reader under TLS

It is not taken for stalled: `StallWatch` writes a Redis reply in parts of 64 KiB, and a native link sends pieces.

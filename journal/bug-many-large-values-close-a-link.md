# Over 15 native links with the largest value at once get one closed (open)

**Found by** the developers, by arithmetic.

**How it shows.** In a test, 20 links each begin a value of 4 MiB, and the shard closes some although all are sending. On real processes, a gateway with 30 loops sent four bursts of 30 such `SET`s
to nodes of one shard, and all 120 succeeded. A closed link is dialled again, and its operations are retried within their deadlines.

**Cause.** A receiver takes a value's whole memory at its first piece and never waits, so the loop's 64 MiB can only be kept by closing a link.

**Why it is open.** No cure was built. An accepted link could pause before a new value, but its dialler would take the silence for death, and stalled senders would need a timer of their own.
That would still leave replies, since a dialled link must never stop reading. A whole cure needs credits between the two ends.

**Test.** `LimitsTest.twentyLinksThatSendTheLargestValueAtOnceAllStayOpen`, in `transport`, which is expected to fail.

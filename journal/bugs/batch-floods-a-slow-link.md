# On a slow link, `getAll` asked for each value about three times

**Found by** an independent tester (a model) of the clients.

**How it showed.** Over 20 Mbit/s, `getAll` of 200 values of 100 KB sent 470 to 760 requests for them, and mostly missed its 15 s. One by one they took 8.8 s.

**Cause.** All 200 reads began at once. Replies with versions queued behind the values, so live nodes seemed dead, and `Overdue` replaced their calls outside any budget. A client's `ShardLink` never said that it was receiving.

**Fix.** A call for a value is neither dead nor lost while its link is receiving, for the first half of its operation's time. Nor is it forgotten, or its stream closed as idle. Hedges go on within their budget.
`MultiRead` keeps about 2 MiB in flight, going by the values so far.

**Not enough.** The first rule alone took 10 to 11 s, with 260 to 271 requests for values.

**Test.** `SlowLinkTest`.

**Cost.** A batch of over 32 keys waits for its first answer before it asks for the rest. If a node freezes in the middle of a message, its calls for values are replaced up to 0.4 s later, though hedged as early as before.

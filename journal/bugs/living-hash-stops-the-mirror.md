# A collection with a life can still stop the mirror (open)

**Found by** an independent tester (a model) of the fixes to the standby, on real processes. It was run once, with no control.

One standby node was down, and another's clock was an hour ahead. A hash with a life of half an hour was changed twice, and the mirror then copied nothing more.

By reading, a `Restore` reads its key first, and that read is refused while the stored expiry lies between the two clocks.

No fix has been tried, and it has no test yet.

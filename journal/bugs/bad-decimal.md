# A decimal amount out of range hung the client, or failed other callers

**Found by** two independent testers (models), of the Java client and of conditional writes.

**How it showed.** `AddDecimal(1e100000000)` kept the client's loop computing for minutes. `1e999999999` threw on the loop, and left its key taken for
good. `1e400` made the replica drop the request, with the commands of all who shared it.

**Cause.** Only the Redis port and the replica's decoder checked the amount's range. `Commands` added first, and checked the sum.

**Fix.** An amount out of range is answered `OVERFLOW` before any arithmetic, and travels without its digits. That is what `1e400` alone was answered
already, so it is not an exception. The other fields that could spoil a shared request are checked when a command is made: a null `Life` or `When`, and
expiry conditions that don't exist. Should working out the commands throw all the same, `Change` ends the request and frees its key.

**Tests.** `ChangeTest.anAmountOutOfRangeFailsOnlyItsOwnCommand` and `aMalformedCommandCannotBeMade`.

**Cost.** None.

# `import` missed the zeros that a failed `BITFIELD` adds

**Fixed.** If Redis has run `BITFIELD`, a cutover scans for strings that end in a zero byte, and copies them again.

**Found by** an independent tester (a model), as the only two misses among 67 forms of write, on Redis 7.0 and Valkey 9.1.

**How it showed.** `BITFIELD k OVERFLOW FAIL INCRBY ...` that overflows still makes the key, or pads it with zeros. The cutover succeeded, with the key absent or short.

**Cause.** Redis sends no notice of a change for it, and its count of changes stands still. So one pass, and a cutover's check for writers, missed it too.

**Fix.** Such a string ends in a zero byte until a write that is reported, so the scan needs one `GETRANGE` for each key and no read of the cluster (`SilentZeros`). It runs only if the count of `BITFIELD`s has changed, or the counts were reset. `WriteCounters` takes any `BITFIELD` for a write.

**Cost.** The writers' pause includes that scan, for those who use the command.
One pass needs `--allow-writes` beside a `BITFIELD` that only reads, since the count doesn't tell them apart.

**What lost,** by reasoning. `MONITOR` would name the key, but needs an admin's rights and sends every command. Scanning all the time would load Redis, and only a scan after the last write counts.

**What is left.** A reset shows as a fall in the count of `INFO`s, which the follower reads each second. A reset that hides the only `BITFIELD`s is missed if that count passes its old value within the second.

**Tests.** `MigrationIT.theZerosThatAFailedBitfieldAddsAreCopied` and `aFailedBitfieldCountsAsAWrite`. They failed without the fix.

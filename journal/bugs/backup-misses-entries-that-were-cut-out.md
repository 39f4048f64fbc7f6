# A backup with most entries cut out was restored as whole

**Found by** an independent tester (a model). Release 0.5.0 has it.

**How it showed.** 3,889 of 4,000 entries were cut out of a file at a chosen place, and `restore` called it whole.

**Cause.** Each check is the CRC of all bytes before it, earlier checks included. Had they been little-endian, the state after each would have been a constant. Big-endian, it is one of 65,536 values.
So one cut in 65,536 passed, and a file of 4,000 entries has about a hundred such cuts.

**Fix.** A *seal* follows the header and each checkpoint, with a 64-bit sum of every earlier check. A reader that has met one requires the rest, and a resumed run goes on only from a sealed checkpoint.

| Option | Verdict |
|---|---|
| A format 4, whose CRC leaves the checks out | Simpler, but the way back after `upgrade finish` is a new backup and the old release's `restore` |
| SHA-256 of every byte | Costs a core at a backup's speed. The checks already cover the bytes, and only their order was unguarded |
| A seal before each checkpoint | 0.5.0 could resume such a partial file, and leave a whole backup that lacks its last seal. Now it finds a seal for a cursor, and stops |

To 0.5.0 a seal is a checkpoint, and it reads only the last one, which is therefore written twice. Files of released versions have no seals, and open as they did, with the old weakness.

**Tests.** In `ChainTest`, `entriesThatAreCutOutOrRepeatedWhereTheirChecksAgreeAreNoticed`, `everyRunOfPartsThatIsCutOutOrRepeatedIsNoticed` and `aRunOfThePreviousReleaseIsResumed`.

**Cost.** 30 bytes for each checkpoint, one more copy of the cursor, and a multiplication for each entry.

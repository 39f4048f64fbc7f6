# A backup that was slower than the writes never ended

**Found by** an independent tester (a model) of backups, on real processes.

**How it showed.** 10,000 values of 1 KB were backed up over 10 Mbit/s, while 2,000 were rewritten each second. After 120 s the file had 105 MB, and was still growing.

**Cause.** A partition ended only when a pass reached the present heads of two logs. Each write moves its key to the head.

**Fix.** For a consumer that is to end, `Chase` measures the head's lead each time that the cursor gets to where the head was. If the lead has twice failed to shrink by an eighth, the partition takes a `Walk`.
That notes the two heads, lists all keys and tombstones from two voters in the order of a scan, and reads each value at quorum. No write moves a key in that order. After the last page the cursor goes to the noted heads.
The usual votes follow each page, so a purge or a loss is noticed. If a voter changes, the walk goes on and drops that voter's head. Only the consumer changed, so it works with 0.4.0's nodes. The same backup ends after 42 s, with 38 MB.

**Dropped,** on paper:

- Stopping where the head was at the start. A key that is rewritten before the cursor gets to it has left that part of the log, and would be missing.
- Listing keys without values over several pages. Faster writes outrun that too.
- Walks in place of `Laps`, for every consumer. A mirror that fell behind would copy whole partitions again and again, just when its link is short.

**Test.** `OutrunFeedScenariosTest`, which writes more than a page between any two rounds.

**Cost.** A round trip for each measurement, at most once in eight passes. A partition that is outrun is first chased for at least 24 passes, and then read whole, with up to 32 values in flight for each loop. An interrupted walk is not resumed.

## Still open: new keys

An independent tester (a model) of this fix saw that the read in key order also copies the keys that are added ahead of it.
With 4,000 new keys a second and a link of 10 Mbit/s, a backup of 2 MB had reached 67 MB after 60 s, and had not ended. With as many rewrites, it took 25 s.

**Tried:** a first walk for the names alone, and then one that reads only those. In the simulator, a partition that began with 12 keys gave 648 events either way, and took 40 rounds in place of 38.
The new keys had come during the chase, before any walk. Names can be outrun too, and would all have to be in memory.

**Dropped,** on paper: to pass over keys that were written after the start. The index has only a key's last write, so a new key looks like an old one that was rewritten, which a backup must have.

**Left to try:** to keep each key's first sequence number in the index. That changes its format, and costs memory for every key.
`OutrunFeedScenariosTest.itsWorkIsBoundedByTheKeysThatThereWereAtItsStart` is expected to fail.

# One scan of keys that share a hash ended two nodes

**Found by** an independent tester (a model) of the core.

**How it showed.** A client stored 9,000 keys of 1,000 bytes that were [crafted to share a hash](bug-crafted-keys-fool-repair.md). The next `SCAN` ended two of three nodes with "a message fits a frame", and would after every restart.

**Cause.** A cursor names a hash, so the store puts all keys of one hash in one page, however many they are. A replica sent that page as one message. So did an old copy that asked its peers which keys to keep.

**Fix.** A replica's reply ends after 2,000 keys, at a mark that names a key as well as a place. The coordinator asks on from the earlier of its voters' marks, and ends its own page only where a cursor can point. An old copy asks about one page's worth at a time.

| Other cure | Why not |
|---|---|
| Refuse a new key whose hash is crowded | Writes are admitted before they are stored, so it bounds nothing. Released data may have such keys already |
| A keyed hash | It changes the order of scans and the data format, and replicas would have to share the secret |

**Test.** `CollidingKeysScenariosTest`, with three breaks in `sim/teeth/scans.txt`.

**Cost.** Two bytes in each request and reply of a scan. Such keys are still slow: the index compares them one by one, and a scan returns them all in one page, within one timeout.

**Still open.** An independent tester (a model) of this fix found that `FLUSHDB` starts all the deletes of such a page at once, overloads the replicas, and ends `UNCERTAIN`.
Deleting a page in slices has not been tried. `OverloadTest.aFlushDeletesAnOversizePageAFewKeysAtATime` in `redis` is expected to fail.

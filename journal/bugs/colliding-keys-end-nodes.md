# One scan of keys that share a hash ended two nodes

**Found by** an independent tester (a model) of the core.

**How it showed.** A client stored 9,000 keys of 1,000 bytes that were [crafted to share a hash](crafted-keys-fool-repair.md). The next `SCAN` ended two of three nodes with "a message fits a frame", and would after every restart.

**Cause.** A cursor names a hash, so the store puts all keys of one hash in one page, however many they are. A replica sent that page as one message. So did an old copy that asked its peers which keys to keep.

**Fix.** A replica's reply ends after 2,000 keys, at a mark that names a key as well as a place. The coordinator asks on from the earlier of its voters' marks, and ends its own page only where a cursor can point. An old copy asks about one page's worth at a time.

| Other cure | Why not |
|---|---|
| Refuse a new key whose hash is crowded | Writes are admitted before they are stored, so it bounds nothing. Released data may have such keys already |
| A keyed hash | It changes the order of scans and the data format, and replicas would have to share the secret |

**Test.** `CollidingKeysScenariosTest`, with three breaks in `sim/teeth/scans.txt`.

**Cost.** Two bytes in each request and reply of a scan. Such keys are still slow: the index compares them one by one, and a scan returns them all in one page, within one timeout.

## `FLUSHDB` of such keys ended `UNCERTAIN`

**Found by** an independent tester (a model) of that fix.

**Cause.** It started all the deletes of such a page at once, with one deadline, and overloaded the replicas.

**Fix.** A page is deleted 128 keys at a time, each slice with its own deadline. On three real nodes, 6,000 keys with one hash and one tag ended `UNCERTAIN` with 450 left. Now 6,000 are flushed in 5 s, and 9,000 in 8 s. Each ran once.

**Test.** `OverloadTest.aFlushDeletesAnOversizePageAFewKeysAtATime` in `redis`, which fails without the fix.

**Cost.** Such a page takes one of its loop's eight steps until it is deleted. It must still be listed within one timeout.

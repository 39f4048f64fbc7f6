# A collection that had shrunk cost every node its whole shard

**Fixed.** It was never released.

**Found by** an independent tester (a model), with no fault but orderly restarts.

**How it showed.** A hash with a key of 1,000 bytes grew to 23 MB, and was trimmed to 100 fields. Each node missed one write of it in a rolling restart. At the next restart all three said that their manifests were damaged, and 200 of 200 unrelated keys were gone.

**Cause.** The hash kept 36,000 empty pages. Being small, it was copied as one patch, and logged as one batch, in which each page repeats the key: 39 MB. The log then made files of twice that. The manifest was written with that size, but is read only up to 64 MiB.

**Fix.**

- A long key gets larger pages (`Paging.forKey`), so that all the pages of 64 MiB fit a batch of 30 MiB. So the store can take a copy of any one collection. The source [could still fail to read it](trimmed-collections-never-catch-up.md).
- The store takes no batch past that (`Writes.fitOneBatch`).
- Writing a manifest checks that limit, so a mistake of this kind stops one node and loses nothing.

**What lost,** by reasoning. If merges kept pace with trimming, pages would be bounded by bytes everywhere. But a command that removes 10 MB would have to merge 32,000 pages, or be refused. One cap of 16,000 pages for all keys would make a change of any large collection log six times as much.

**What is left.** Several such collections in one slot, changed by one transaction, can still pass 30 MiB together. The store then answers "busy" for that batch, for good. That is by reading, and loses nothing.

**Cost.** A change of a collection whose key has over 164 bytes logs up to 3.2 KB for each page, not 640 bytes.

**Tests.** `PagedValuesTest.noBatchOfEmptyPagesCostsTheStoreItsOtherKeys` lost the other key without the fix. `PagedRowsTest.allThePagesThatACollectionHasEverHadFitOneBatch` has the sum.

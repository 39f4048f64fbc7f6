# One read of a collection that had shrunk ended three nodes

**Fixed,** though such a collection still gets [false errors](large-collections-get-false-errors.md). It was never released.

**Found by** an independent tester (a model), in plain use.

**How it showed.** A sorted set of over 10 MB was trimmed to 100 members. One script or `GET` of it, through a gateway, made each replica exit in turn. The key did that again after a restart.

**Cause.** A change merges only a few pages, so the set kept more than the 16,000 that can be read at once. It was under 1 MiB, so replicas took it for one that fits an array. Packing it threw, in three places that no guard covers.

**Fix.** `Content.isOnlyInPages` also holds if the pages can't all be read. Every caller already asks that before it packs.

**What lost,** by reasoning. Merging more pages in each change would shorten that state, but nothing merges after the last change.

**Cost.** None.

**Test.** `PagedRowsTest.aSmallCollectionWithMorePagesThanCanBeReadIsNotPacked`.

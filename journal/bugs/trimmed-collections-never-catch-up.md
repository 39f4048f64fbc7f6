# A node never caught up on a collection that had shrunk

**Fixed.** It was never released.

**Found by** an independent tester (a model), with no fault but orderly restarts.

**How it showed.** A hash of 63 MiB was trimmed to 20 fields. A node that missed one write of it stayed "fetching 1 values" for good.

**Cause.** The hash kept about 100,000 empty pages. Being short, it was copied whole, by one read from the disk for each page that was not cached. Only 16,384 reads may wait, and a fetch has 10 s.

**Fix.**

- A collection of over 512 pages is copied in parts, however short it is (`Paging.isCopiedInParts`). So a replica that missed one write also asks only for the newer pages.
- An empty page is not read, since the index has its length (`PagedValues`).

Either would cure that hash. With the second alone, a short collection could still have thousands of pages with one small row each. With the first alone, a full copy would spend a read on each empty page.

**What is left,** by reading. A fetch still bounds its values by their bytes. So one of very many trimmed collections, each of under 512 pages, makes more reads than usual. And `Sharing` still sends a slot's collections whole, so about ten that each once had 64 MiB could pass the size of one message.

**Cost.** A copy of such a collection takes more round trips. Reads no longer notice damage to an empty page's record, so that is left to the scrub.

**Tests.** `PagedValuesTest.emptyPagesAreNotReadFromTheDisk` got no value without the fix. `TrimmedCollectionsTest` saw no copy in parts without it. Its simulated node caught up even then, so the stall itself was seen only with real servers.

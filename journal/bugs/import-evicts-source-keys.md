# An import of compact collections made the source evict keys

**Found by** an independent tester (a model) of the operator's tools, on real processes.

## How it showed

A Redis with 1 MiB free held 3,000 sets of 500 integers. `import` made it evict a third of them, and 815 ended in neither store.

## Cause

Batches were sized by `MEMORY USAGE`. An integer takes 2 bytes there and 11 in a reply, so the replies took more than was free.
The same harm had two more ways in: a single value larger than the free memory, and a page of 1,000 long keys.

## Fix

`SourceRoom` now decides for strings, collections and pages how much may be asked for. A collection counts as its memory and 32 bytes for each word. A key that needs over half of what is free is not read from a source that can evict. It is named, and the import fails, unless `--allow-evictions` is given.

Reading such a key in pieces lost on paper: with a writer at the source, the pieces could make a value that never existed.

## Tests

`ImportIT.norDoesOneWhoseRepliesAreLargerThanItsCollections` and `aValueWhoseReplyWouldEvictKeysIsReadOnlyWithLeave`. Both failed before.

## Cost

Batches of compact collections are smaller. The estimate is high, so a key can be left out that would have fitted. Where `MEMORY` is turned off, an evicting source needs about 32 MiB free for its collections.

# After a flush, a restore stood silent for a round trip for each deleted key

**Found by** an independent tester (a model) of the operator's tools, on real processes.

## How it showed

After `FLUSHDB` of 300,000 keys, `restore` wrote and printed nothing for a minute.

## Cause

It checked that the cluster was empty by scanning for one key at a time, and tombstones count towards a page. `import` shares that check.

## Fix

It asks for pages of 1,000, and says once a second what it is doing. Replicas could pass over tombstones instead, but then one page's work would have no bound.

## Test

`LoaderIT` counts the pages, and failed before.

## Cost

None.

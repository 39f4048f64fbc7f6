# `status` named the wrong hot key

**Verdict.** Conditional writes are counted, samples fade with time, and `status` picks by rate. One request in 64 fades the counters, by the clock that its batch has read.

**How it showed.** After 4,000 reads of one key and then 20,000 `GEOADD`s of another, `status` named the first, "with 100%".

**Causes.** There were three. Only reads and plain writes were sampled. Samples aged only as new ones came, so an idle shard kept its last key for ever. And shards were compared by share, where any key of an idle shard beats a busy one's.

**Dropped on paper.** To count a conditional write at all three replicas. Only one gets the request, and that is where its cost falls.

**Tests.** `HotKeysTest`, and `HotKeyStatusTest` for conditional writes.

**Limit.** Callers of one key who share a request count once.

**Checked** by a model that wrote none of the fix. On three real nodes, after 4,000 reads of one key and then 20,000 `GEOADD`s of another, `status` named the second. So it did with plain `SET`s.

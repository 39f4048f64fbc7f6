# `import` made a full Redis evict keys

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A source near its `maxmemory`, with its writers stopped, lost 870 of 9,685 keys during an import. They were then in neither store, and the import exited with 0.

**Cause.** It asked for 4 MiB of values before it read a reply, and Redis counts unread replies against its limit.

**Fix.** A batch takes at most a quarter of the memory that the source has free, and one key if it has none. A connection needs some memory too, and other clients may be writing, so the import also compares the source's count of evictions, and exits with 1 if that rose.

**Not changed.** A source that is over its limit with `noeviction` refuses every transaction, so the import fails at once with its error. Reading without one could give a value the expiry of another.

**Test.** `ImportIT.aSourceThatIsNearlyFullLosesNoKeyToTheImport`, which fails without the fix.

**Cost.** One `INFO` for each 1,000 keys, and a round trip a key from a source that is quite full. An import from a cache that is evicting now exits with 1.

**The first connection.** An independent tester (a model) of this fix showed a source within 50 KiB of its limit that evicted a key for the import's first connection. Redis does that before any command can read the count, so comparing two counts missed it,
and the import exited with 0. That was first thought to have no cure. But a count of zero does prove that nothing was evicted. So on a source that can evict, any count above zero now fails the import, unless `--allow-evictions` is given.
The price is that a cache which evicted long ago needs that option, or `CONFIG RESETSTAT`. `FullRedisImportTest` leaves a real Redis 8 KiB.

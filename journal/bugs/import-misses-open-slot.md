# `import` missed the keys of a slot that was being moved

**Found by** an independent tester (a model) of the operators' tools.

**How it showed.** A resharding onto a new primary had stopped within its first slot. `import` copied 1,400 of 2,000 keys, and exited with 0.

**Cause.** `CLUSTER SLOTS` shows neither an open slot nor a primary without slots.

**Fix.** Before and after the copy, each primary is asked for `CLUSTER NODES`. An open slot fails the import, which names it.

**Test.** `ImportIT.aRedisClusterIsReadFromEveryPrimaryOrTheImportFails`.

**Cost.** The source's user needs `+cluster|nodes`.

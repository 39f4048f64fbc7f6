# Unfinished work for 0.6.0

None of this is in the product, and its commits were not kept. Only these results remain.

| Work | Result |
|---|---|
| Any loop answers a read | No gain in the benchmark. Reads wait behind writes, which wait for the disk |
| Pass a Redis command on before a turn's replies | A read takes 28% less time inside a node, but [no higher rate held](redis-generator.md) |
| Rarer collections of garbage | They are a fifth rarer, and copy half as much. No gain in the tail is shown |

## Not begun

- Relaying hot keys through a few nodes, and bringing cluster clients back to a restarted node.
- Keeping transactions whole in the change feed, backups and a standby.
- Lists, and fields that expire.
- Rights and quotas by prefix, restoring one prefix, and the Go and PHP clients.
- Health judged by finished work, nodes of 100 million keys, 300 and 1,000 nodes under load, and a Helm chart.
- Deleting the rounds that the chain replaces. A cluster needs them until it has finished its upgrade from 0.5.0.

## Tests to make stricter

A reviewer (a model) [read the changes to tests](review-of-the-tests-for-0.6.0.md). These are still owed.

- CI runs 320 of about 760 changed breaks. One run of them all, by `MOST=1000 sim/teeth/run --changed`, [missed two](ci-without-chance.md#failures-on-the-way), which are now caught. Take the limit out of `bin/test`.
- Ten breaks are known misses. `grep '^missed' sim/teeth/*.txt` lists them.
- `aLostFirstEntryThatReturnsHasNoRoundsVersion` and `noRoundRunsWhileTheDiskWithTheSwitchMayReturn` run only with `snapshots = never`.
- Only unit tests notice the breaks "losses are ordered without the map's count" and "a loss is known by its mark alone".
- `StallsTest` tries a busy key only with chains, and no longer with rounds, where it was expected to fail.
- No test of real processes puts its whole load at once on a gateway that has not warmed up.

# Taking chance out of CI

**Verdict.** CI failed four times in a row on the work for 0.6.0, each time by a test that usually passes. Two failures were clashes of ports, and are now impossible. The others came from a bug of the product, and from tests that allow no failed request running beside other load.
No limit, timeout, workload or existing seed was changed, and no test is retried.

| Failure | Cause | Cure |
|---|---|---|
| `StandbyIT`: "Address already in use" | A block of ten ports left out its ports for HTTP, and modules shared a network | `bin/isolated` gives each module a network. `PortBlocks` deals blocks by arithmetic, and its test lists every port of every block, and of the released clusters |
| `StockClientsTest`: the same | The cure for the first had set its `shard-port-step` to 4. The third node's second shard then listened at the next block's first port | A block has room for two shards of each server |
| `upgrade --via gateway` | [A cold gateway](steady-checks.md), beside other rigs | It runs alone |
| `MigrationIT`, `RollingUpgradeIT`: "an earlier write of the key may yet take effect" | [A reservation that a saved write had left](bugs/proposal-overtaken-by-its-store.md) | That is cured in the product, unless the client and all three nodes run 0.5.0. The fault tests also run alone |

**A test that had stopped testing.** With a step of 4, the second node's second shard had the port of `StockClientsTest`'s gateway. The gateway exited at once, the wait for its port was satisfied by the shard, and the checks "through a gateway" ran against a node. The test now asks which process listens there. All its checks pass through a real gateway.

## Other chance

| What | Change |
|---|---|
| The previous release was built, and the examples fetched their libraries, while clusters ran | Both come first. The modules' tests then run offline |
| `redis`, `transport`, `client` and `server` have real clocks, and ran beside dozens of starting JVMs | They end before any cluster starts |
| Nodes outlived a test that timed out, and loaded later ones | What is left in a module's network is ended with it |
| `TestCluster` waited for ever | It gives up after five minutes, and prints `status` and the nodes' logs. Tests of real processes have a default limit of 15 minutes |
| The scenarios and the engine's `ThreadLoop` drew their seeds | The seed is 1, chosen before any run, and the loops count theirs |
| `LettuceFailoverTest` had to lose a narrow race in ten rounds | It sends its command from inside that gap. The first gate failed, since Lettuce asks the same option once before the gap too |
| Spring's eviction in the background had to end within an outage | The test waits for its refusal |
| A heap had to stay full | The expected failure runs under a collector that frees nothing |

## Failures on the way

One full run failed, and so did a run of all the changed breaks.

| Failure | Cause | Cure |
|---|---|---|
| `StalledNodesTest` | The first cure of the reservation sent more releases than it needed | In the product |
| `SeedsTest`, conditional seed 160 | [A real bug](bugs/repeat-of-a-transaction-answers-early.md) | In the product |
| `HeavyRoundScenariosTest` | Its load relied on [a bug that had been fixed](bugs/one-key-transaction-halved-at-a-limit.md) | Another load, [reviewed](review-of-the-tests-for-0.6.0.md) |
| `ControlSchemaIT` | It could not read a record that had gained a field | The record is annotated |
| Stale and missed breaks | Fixes had moved their text, or blunted their scenarios | New text and tests |
| The break "a partition takes more reservations than a listing can name" | The new releases emptied the partition first | Its scenario holds them back |
| The break "a stall is taken for the time of each step" | Only a run with random stalls noticed it, and no longer does. A scenario with one stall did not either | `ReplyTimeTest` |

## What lost, and what is left

- **A namespace of processes for each module,** by reasoning. It would end leftovers by itself. But JVMs name files in `/tmp` by their process ids, for statistics and for attaching, which the fuzzer does. Equal ids in two modules would be a new clash.
- A listener on port 0 takes the same number for UDP, and falls back to TCP if a socket of its own test holds that one. With a few sockets among 28,000 numbers, that may fail one run in several hundred.
- `RollingUpgradeIT` stops a node twice while all run 0.5.0, whose bug can then still refuse a write. That is estimated at under one run in 500.
- The fault tests and the scenarios fix their seeds, but not their timing.

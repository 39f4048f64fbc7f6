# Two upgrade tests that judged the machine

**Verdict.** Both tests that allow no failed request during an upgrade failed now and then. In both, the test's own set-up stalled the servers. Their judgements, limits and loads are unchanged.

| Change | Before | After |
|---|---|---|
| `bench upgrade --form ci`: the new gateway warms up, as a user's does | Slowest read over 1,090 ms, and 85 requests refused | 68 ms, none refused. The scenario takes 30 s longer |
| `RollingUpgradeIT`: JVM sizes that need no full collection | 144 full collections in two runs, the longest 348 ms | None. The longest pause was 101 ms |
| `RollingUpgradeIT`: an idle client's connection ends when its node is withdrawn | 12 requests failed at `--rate=100` | None |
| `bin/test --all` gives the `faults` module 14 of 32 cores, not 8 | The slowest conditional write took 696 ms | 369 ms, with the two changes above. One CI run each |

All but the last row were measured on six cores of a machine with a load of 80 to 135. The earlier CI run shared its machine with other work, so that row overstates the gain.

## The cold gateway

The failure seemed to follow `upgrade finish`, since both fell into one window of ten seconds. That guess was wrong. The rig's `seconds.txt` shows the stall in the 2.5 s after the load moved to the new gateway, and before `finish` began. The nodes had no part in it.

`bench/check` starts its servers without a [rehearsal](rehearsal.md), to save time. A cold node is covered by the other replicas, but nothing covers a gateway. With 256 new connections and 1,000 requests a second on two cores:

| Gateway | Slowest request in each quarter of the first second, ms |
|---|---|
| Cold | 558, 326, 134, 120; and 729, 508, 331, 113 |
| Cold, without the optimising compiler | 933, 687, 549, 316 |
| Rehearsed | 96, 28, 41, 30 |

Only 158 classes load after the port opens, so loading more of them early would gain little. The time goes to the interpreter, while the first compiler works for 1.5 s.

The first gateway still starts cold. It was given 8 s of load before the judged seconds begin, not 3, and [a review](review-of-the-tests-for-0.6.0.md) undid that.

The rehearsal also showed that every gateway logged a `BlockingOperationException` as it closed its scratch cluster. That is mended in `NettyLoop.close`.

## The rolling upgrade

**Full collections.** The test runs its nodes with the serial collector. That stops the whole process each time that classes or compiled code have grown by some amount. One such pause comes about 8 s after a start, when the node already serves. After a standstill of 250 ms a node refuses a write with over 16 KiB of commands behind it, by design. One CI run failed with just that refusal, after a stall of about 260 ms. It kept no log of collections, so the cause there is likely and not proven.

**Idle connections.** A client left a node only if it took a turn while that node was withdrawn. Clients of large values sleep for up to 8 s, and a restart takes about 12, so a faster machine would have met this.

**Processors.** Three nodes, two gateways, two applications and the commands keep five to six cores busy. Fourteen callers crowd one key with conditional writes, by the older release's protocol, and each has one second. On six busy cores the test still fails by deadlines, with or without the other changes. A longer timeout or a lower rate would hide short outages, so it gets more cores instead, and `bench/check` plays three scenarios at a time. That stage took 8:09 in CI, against 5:19 and 6:47 in two earlier runs.

## How near the other checks are to failing

Each scenario ran once on six cores, beside two spinning threads and a writer that synced 200 MB every few seconds. All passed. `rolling`, `big`, `steady` and `hotkey` ran only in CI.

| Judgement | Scenarios | Nearest figure | Limit |
|---|---|---|---|
| No request fails through a gateway | `upgrade` | 132 ms | 1.5 s |
| No request of the Java client fails | `zone`, `peak`, `lost`, `pause`, `brownout` | 1.4 s, in `zone` | 10 s |
| Bytes moved | `grow` | 1.07 times the least | 1.2 |
| Every request succeeds again after a flood | `spike` | 8 s | Over 60 s |
| Only answers and counters | `storm`, `debt`, `conditional`, `rides`, `overload` | | |

`ShortRunIT`'s command passed seven times of seven, on two to six cores. It judges no times, but which file it damages differs from run to run.

## What is left

- `RollingUpgradeIT` still depends on the machine. One that is about 2.5 times as slow would fail it, and so may a stall of 250 ms in a node. The next step would be to run it with nothing beside it, which costs three minutes.
- An operator's command waits 2 s for a node, twice, and the thread that answers has a low priority. With three spinning threads on a rig's cores, `upgrade finish` once got no answer.
- No test of real processes now puts the whole load on a gateway that has not warmed up. `AdmissionTest` covers its stall.

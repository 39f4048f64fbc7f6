# A second reading of the changes to tests for 0.6.0

**Verdict.** No test left CI, none is retried, and no seed that was fixed has changed. Three scenarios now end a fault before their last checks, and were wrong not to. One of them had become looser, and was made strict again.
Of the earlier changes, three stay because the test was wrong, and the rest are undone or [still owed](unfinished.md#tests-to-make-stricter).

A reviewer (a model) that wrote none of these changes read them, up to 4040afd9. It ran no full CI, no fault test and no scenario of the benchmark. Its figures are from four cores of a machine with a load of 65 to 200.

| Change | Verdict | Why |
|---|---|---|
| **Since 3a74d3a3** | | |
| `bin/test`, `bin/isolated`, `examples/check` | As strict | Every module still runs. A stage that fails, times out or is killed fails `.ci/run`. `bin/isolated` passed on exit codes 7 and 124, and ended a leftover process |
| `bench/check` | As strict | The same 17 scenarios. They drew their seed, and now take 1, so CI no longer meets new loads. The same goes for `ThreadLoop` |
| `TestCluster`, `PortBlocks`, JUnit's default limit | Stricter | Only waits that had no end got a deadline |
| `StockClientsTest` | Stricter | It now proves that a gateway answers |
| `LettuceFailoverTest`, `FrameworksInAnOutageTest`, `SteadytailClientTest` | As strict | A gate or a collector forces each expected failure. What they assert is the same |
| `RollingUpgradeIT` | Unchanged | Every request counts. Two of its stops have only 0.5.0 running, whose [stranded proposals](bugs/proposal-overtaken-by-its-store.md) can still fail it. That trace is from the simulator, since CI kept no record |
| `CatchUpScenariosTest` lets the empty node repair | Was looser, now as strict | The old form lost every repair for ever, and failed 1 of 300 seeds on the product of 3a74d3a3 too. But repair could have hidden a catch-up that skipped a peer, so the value is now checked first. 100 of 100 seeds pass |
| `SlowRoundScenariosTest` ends its slow disks | The test was wrong | A cluster must converge once its faults have ended, and this one never ended. The old form failed 9 of 200 seeds on the product of 3a74d3a3. In the three failures examined, two stores reported a hung disk |
| `DiskScenariosTest` ends its slow disk | The test was wrong | The same. In the seed that failed, that store reported a hung disk in 8 of 100 looks. The scenario's own assertions still run on the slow disk |
| `HeavyRoundScenariosTest` has another costly command | As strict | The old one is over a limit, which now voids its request. The bound is the same, and the three breaks of a round's work and answers were run and caught |
| `StandbyScenariosTest` lets its client connect | As strict | It needs a put that holds a reservation. Without the wait one seed has none, and that put is rightly refused |
| `LaterWriteScenariosTest`, `GrowthAndLossTest`, `ChangeTest`, `StateFormatsTest` | Stricter | An expected failure must now pass, and the others assert more |
| `MigrationIT`, `ClaimIT`, `ChainTest`, `AdmissionTest`, `LossTest`, the rig of `PubSubTest` | As strict | They follow a new option, format or signature |
| `Convergence`, `SeedRun` | As strict | The lenient comparison serves only the new restoration, which begins after a seed's usual checks |
| Four breaks are deleted | Sound | Two patched code that is gone. One known miss became two breaks that name new scenarios. The other patched a value that is no longer kept |
| Four breaks name another test | Sound | The mistakes are the same. For two, only `AcceptedLossTest` and no history now notices, since marks have random bits |
| New tests | No chance found | Most run on the simulator's clock. Five of `redis`, `server` and `transport`, with real sockets or locks, passed 15 to 40 times each. Those of `cli` and `compat` were only read |
| **Before 3a74d3a3** | | |
| `AgainstRedisTest` waits 30 s for `KEYS`, not 2 | Stays: the test was wrong | The 2 s were Jedis's default, and so a judgement of time in a test of patterns. The same class has waited 60 s for `KEYS` since 0.5.0. No slowdown is hidden: medians of 12 calls were 66 to 93 ms on 0.5.0, and 87 to 96 now, in three runs each. The slowest were 255 and 331 ms. On one crowded core they were 1.4 and 1.6 s. None passed 2 s |
| `RollingUpgradeIT` has 14 cores | Gone | It runs alone on the machine |
| Its JVM sizes | Stay: the test was wrong | The test chose the serial collector, which no user's node has. [Its pauses](steady-checks.md#the-rolling-upgrade) of up to 348 ms passed the 250 ms after which 0.5.0 too refuses writes. That measurement was not repeated |
| The second gateway of `upgrade` rehearses | Stays: the test was wrong | That is the default, which `bench/check` had switched off |
| The first gateway gets 8 s of load, not 3 | Undone | The stall that was traced was the second gateway's, and lasted 2.5 s |
| CI runs the latest 320 changed breaks | Owed | 742 had changed at f65a3a25. The limit served only CI's speed, but lifting it needs one run of them all. The CI of 0.5.0 ran none |
| Breaks marked `missed` | Owed | All ten were run, and still go unnoticed. Five are said to date from 0.5.0 |
| Five scenarios run only with `snapshots = never` | Three are undone | They now also run with the default, and give the operator's word that it needs. The other two bring back the lost disk, and stall after that word, so they need scripts of their own |

# CI overlaps its stages, and runs the breaks that have changed

[A later page](ci-without-chance.md) replaces the order of the stages.

**Verdict.** `bin/test --all` runs in two halves. First come the modules' tests, with the simulator and the breaks on idle cores. Then the fault tests and the benchmark's scenarios run side by side, on cores of their own.
The aim is 15 minutes on 32 cores, where it took 28. The gains below were measured on four busy cores, and the whole misses the aim: on 32 cores with some other work, the stages before the fault tests took over 23 minutes, and `compat` was the last to end. Each run prints its stages' times.

| Change | Its own gain |
|---|---|
| `sim` in a fork for each 11 GiB | Three forks took 12.5 minutes, for classes that took 24 in one JVM, and `SeedsTest`. The largest fork seen held 4.2 GiB. `ScaleTest`, at 150 s, bounds the gain |
| `compat` in a fork for each 16 cores | Not measured alone. A fork for each ten, with a class of `cli` for each five, was tried and undone. Beside other work on the machine it starved real nodes, and a test of 0.2 s missed its deadline of 1.5 s in both runs |
| The fault tests beside `bench/check` | Not measured. Its 16 scenarios take four turns on four rigs as on five, so the eight cores are free |
| A break stops at its first failure, and tries every scenario's first seed first | About 16 s of one core for a break that names a class, with its control |
| A break names its method | 3 s, over 11 breaks |

**What counts as changed.** A break runs if it is new since the previous release, or its class or its test has changed since. The last commit would be a cheaper base, but CI sees only some commits,
and a fresh clone does not know which. A machine runs at most 10 breaks for each core, the latest changes first, and says how many that is of all.
A change in another class can still blunt a scenario, so all must run before a release. The few that name no test are only compiled, since their search can take half an hour.

**What the first runs found.** Some breaks went unnoticed by their tests, most of them already in 0.5.0. Each has a line `missed` in `sim/teeth`, and is reported in every run until it has a scenario.

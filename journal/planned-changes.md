# Why planned changes fail requests

**Five causes are fixed. Planned changes still fail some requests where starting nodes share the cores of busy ones.**

[The check of 0.4.0](release-check.md#planned-changes-failed-requests) put these failures down to a lack of CPU, and had not measured it.
We ran the sets with seed 40417 on eight cores that nothing else used, and read each thread's run time and wait for a core every second.
A copy of the build also logged each step of a slow round, each change of proposer, and the forecast behind each refusal.

## CPU is short, and the store made that worse

Before `lifecycle` grows, the nodes' loops use 2.2 cores. For the 20 s in which nine JVMs start, all loops together get 0.7 to 1.5, and wait about four times as long as they run.
A message then takes 20 to 60 ms, and now and then 300. That alone should fail little, with timeouts of 1 and 1.5 s. Four rules multiplied it.

| Each row adds to those above | Refused | Uncertain | Conditional requests held over 0.8 s |
|---|---|---|---|
| Before | 60 | 8 | 40 |
| [One thread touches a starting heap](bugs/starting-heaps-take-every-core.md), and [rounds wait for confirmations](bugs/late-confirmations-miss-rounds.md) | 21 | 7 | 18 |
| [A late proposer gets no rival](bugs/late-replica-gets-a-rival.md) | 45 | 0 | 6 |
| [A hiccup is not taken for a queue](bugs/one-late-store-refuses-writes.md) | 11 | 4 | 8 |

Each is one run, and counts the first 45 s of growth. The counts are noisy, since one stall can refuse 20 writes. We ended every run early, so **none is a run of the set that held.**

The last went on through growing, shrinking and two restarts. Five more requests failed, all conditional writes while partitions moved, and none in the restarts.
Two lost their proposer to a move while the host withheld 30% of the cores. Two met a failed round and then a rival, and one was refused on a forecast.

The fifth cause showed when all nodes restart: [a catch-up that requests wait for was paced](bugs/awaited-catch-up-is-paced.md).

## The rolling upgrade

We ran `rolling` once, before the fixes. It kept the eight cores 85% busy, and a loop waited twice as long as it ran. A build of ours also took CPU for 30 s of it.
Of this build's requests 40 failed in the upgrade, half of them in those 30 s. All were conditional writes. The older build's clients failed 222, some before any node had stopped.

Those clients, and the nodes for much of the run, are 0.4.0 and keep all four faults. So on such cores no change to this build can make the set hold.

`RollingUpgradeIT` once failed 706 requests beside other tests. Its log shows 89 more before the upgrade began, and the older clients had 656 of the 706.
Those that it lists were refused as overloaded, most within a millisecond, as the forecast does. That run recorded no CPU figures, so this is an inference.

## Seven JVMs on one core

Four nodes join three that serve 144 open requests, all on one core. These are seconds of that core, in about 45, from one run each.

| | 0.3.0 | With the fixes |
|---|---|---|
| Failed requests | 817 of 11,724 | 1,532 of 10,386 |
| Loops that serve | 13.2 | 9.9 |
| Main threads, which now initialise every class first | 4.2 | 7.7 |
| Processes for Lua | 0 | 2.9 |
| Collectors, with touching the heap | 1.1 | 3.4 |
| Compilers | 13.9 | 11.7 |
| Control loops | 7.0 | 3.8 |

So a start costs more than it did, and leaves the loops a quarter less. At 230 requests a second, 144 take 0.6 s each, and clients refuse what has waited half its timeout.

## A zone's restart

`bench/fleet-local.sh` with nine nodes failed no request in the restarts of all three zones, a lost zone, a rebuild and a removal. We ended it before it read the keys back.
The build from before the fixes failed none in its three restarts either, so nine nodes on their own cores do not show the bug.
The fleet's error is that of [the hiccup](bugs/one-late-store-refuses-writes.md), and its round trips were as long as in that test. Whether that was its cause has not been shown.

## Left to try

- A cheaper start, as from an archive of loaded classes.
- Reads [beside a slow disk](bugs/restart-beside-a-slow-disk.md#a-disk-that-is-slow-but-not-left-out).

At d0b0acb7, on 15 cores of its own, `rolling` with seed 40417 failed 7 of 1,058,884 requests, all of them conditional writes. The clients of 0.4.0 failed 9 more. No answer was wrong.

## After two more fixes

[Rival proposers now take turns](bugs/rivals-void-each-other.md), and [a stall is not taken for a growing queue](bugs/zone-restart-refuses-writes.md). **`rolling` with seed 40417 still failed,** in its one run, at 4344df92.
It had 12 cores, shared them with a build and some tests for most of the time, and the machine's load was about 50. So it does not compare with the run above. `lifecycle` was not run.

| Failed in the upgrade | Which |
|---|---|
| 15 | Conditional writes, all while at least four of the six nodes ran 0.4.0 |
| 6 | Conditional writes of one key, in the five seconds after the last zone of 0.4.0 began to stop: "an earlier write of the key may yet take effect". No write of it had failed, and the next plain one freed it |
| 149 | Requests of 0.4.0's own clients. Most of those that were logged came from its forecast |

No answer was wrong. The six come from a reservation that a seal stranded, but the record does not show whose it was.
[Several ways](bugs/proposal-overtaken-by-its-store.md) have since been traced and cured.

A busy key's write may also wait for its client's earlier request, and each of the two for the round before its own. So it needs up to four rounds where a quiet key's needs one. `StallsTest.aBusyKeyIsServedWhereverAQuietOneIs` failed for that reason, and passes with [chains](chain-home.md).

## What keeps it in sight

`StallsTest.aRollingRestartOfNodesThatKeepStallingFailsNoRequest` is expected to fail. Its nodes stall for up to 200 ms at a time, and 486 requests with a timeout of 1.5 s failed. Without stalls, none does.
Such stalls also fail requests when no node restarts, about half as many.

# The loosened tests, reread

Several tests were changed after they had failed. A reviewer (a model) who had made none of those changes read each one, and ran the course that it avoided where that was possible.

## Restored

| Test | What it avoided | Verdict |
|---|---|---|
| `LaterWriteScenariosTest`, an overwritten value (78b1c80a) | A value that is lost while its link stays up | **It hid [a bug](bugs/lost-datagram-leaves-a-reservation.md),** which is fixed. Both forms now run |
| The same, a lost release (418b24fc) | A coordinator that never reaches anyone again | Right to drop: the pair can't tell that from a write that reached the absent node. But the new form also mends the link to the partner, and a system could do without that. The stricter form runs too |
| `AcceptLossScenariosTest` (30e5c756) | A leader that undoes the swap | A second scenario leaves the leader free. The value survives |
| `SiftScenariosTest` (477661c9) | The loss of two of the map's three seats | A second scenario loses them. It passes if one command removes both nodes, as both scenarios now do |
| `OldCopyScenariosTest` (edb23252) | A copied folder that starts alone | It rightly waits for a number now. A second scenario restarts it during that wait, and it still counts as a copy |
| `TrusteeScenariosTest` (64cf99ad) | The wait for whole replicas | Put back, and passes |
| `ConvoyScenariosTest` (d6c5a77c) | Pulls that wait, by resetting links | 15f5bfbf had already taken the resets out |
| `compat/previous-release` (ff196b72) | A consumer of the feed from before version 3 | It now names release 0.4.0 |

## Left as they are

| Test | Verdict |
|---|---|
| `LongOutage` (33e5c64e), `Aftermath` and seven scenarios (3aca06cc) | As strict about data, and weaker about availability because the promise is: [that disk could be a snapshot](old-copies.md). The scenarios now assert which nodes must wait and which must not, and `Mishaps` judges the seeds' waits by its own record |
| `RestartIT` (e069703d) | **Weaker,** until the demand became certain (see below). It would pass a needless demand for the operator. Allowing the demand only after a long absence was tried. The absence lasted 2.8 and 3.7 s on busy cores, and a seal takes 3 s, so that excused every run |
| `Remains` (40afe610) | Right. It gives up only values that no client was promised, and the history demands the rest. Keeping them would undo acknowledged conditional writes |
| `Follower` (2c894106) | Right. The feed promises an expiry's event, and no time for it. The test demands it within 5 s, and the history still judges the time that the event gave |
| `ClosedClientTest` (ab0c4742) | Right for the promise, which names this refusal. It allows that one text, for the first write alone |
| `LimitsTest` in `redis` (ab0c4742) | Right. The longer patience keeps up the pressure that the test is about, and no assertion changed |
| `PinScenariosTest` (8a82ea90) | Stricter. A disk that hung earlier left nothing pinned |
| `Operator.removeCutOff` (631d994c) | Right. No system converges while a member is cut off for ever |
| `Remains`' open records (61044c6b) | Right. The checker had stopped a node before its own reads had ended |
| `ShardRoute` (b3a0421e) | As strict for each request that is sent. It can't notice a port without slots that closes an idle connection. The cause remains inferred |
| `CrowdTest`'s wavering link (4b77529d) | Not loosened: it had no bound before. It runs in simulated time, so it fails only when the code changes |
| `LoopTaskProbe` (3b6a2ca7) | A measurement, with no assertion. It no longer covers a cache that is growing |

`RollingUpgradeIT` [once refused two conditional writes](rolling-upgrades.md). Its limits were not changed, and the cause is still not traced.

## Expected failures

Most assert one figure or one message that is the bug itself. These matched more, and now don't.

| Test | What else it matched | Now |
|---|---|---|
| `FullDiskScenariosTest` | Any timeout | B must have been asked for the second copy, and the same read must succeed once B has room |
| `KnownOutagesTest` | Any outage | The status must name who waits for whom, and nothing else but the dead node |
| `SmallIndexTest` | Any full index, beside any other trouble | That node's, alone |
| `SecurityTest` | A right password that is called wrong, or gets other rights. No verdict on either of two guesses | Those fail the test |
| `LettuceFailoverTest` | A lost increment, since that too makes a count fall | No count may come twice |
| `FileLedgerTest` | Any verdict but a copy | Only passing for the original |
| `FullClusterTest` | A full disk beside any other trouble | That node's, alone |
| `FailedWriteScenariosTest` | An uncertain write | Only a refusal |
| `MemoryPlanTest` | A plan that doesn't fit even without a flood | That fails the test |
| `HeavyTransactionTest` | Any CPU time | Under 10 s |
| `FrameworksInAnOutageTest`, Django | A session that was never saved | It must be found before the outage |

## A second reading

Another reviewer (a model) read the changes since release 0.4.0. Most come from [the wait of a restart beside a lost disk](bugs/snapshot-beside-a-lost-disk.md).

| Test | Verdict |
|---|---|
| `UpIT`'s sample config | **Weaker:** the check stopped at the first missing file. The test now makes those files, and the check must pass |
| `aClockThatWasSetBackMakesNoCopy` | **Weaker:** it no longer looked at a folder. Its old form set times back as a tool does, and no clock. A second test now writes files that the ledger dates an hour ahead |
| The break of the proposer's looks at the gate (5625f65c) | **Weaker:** either look could go unnoticed. Each has its own break and scenario now |
| The standby's stuck partition (8ddf70bf) | It had twice the keys and twice the wait. The old form passes, and both run |
| `HeapLimitIT` | It had lost the check of the hard limit, which is back. It shows the allowance for one flood, and not for every load |
| `PiledAnswersTest` | **Weaker:** it cut the port's patience to 1 ms, and would pass if every echo were refused. It has the default again, and 16 MiB must be served |
| `Aftermath` | As strict about data. In 17 of 50 seeds, one key was taken from every replica after the word for a restart. All 17 failed |
| `Mishaps` | Weaker about availability, as the promise is. It would also excuse a needless wait during a rebuild, or beside a third that has sealed. Only scenarios notice those |
| `Operator` in `faults` | **Weaker:** it gave the word after any lost disk. Now another node must have restarted. The record's checker knows nothing of the word, so it excuses no loss, in `LongOutage` or elsewhere |
| `RestartIT`, `ReleasedDataTest`, and the scenarios that call `vouchForRestarts` | As strict. They demand the wait, and then every value |
| `DamageAfterRemovalScenariosTest`, and three scenarios of `ReturnAfterLossScenariosTest` | Steered round the wait. Three new scenarios take the old courses, and pass |
| `FileLedgerTest.soIsOneFromSinceTheLastMark` | **Weaker, since the system is.** A backup from the last second that is written in place with its old time used to be noticed. Its old form is now the expected failure |
| `FileLedgerTest`'s backups in place | They failed about once in a thousand runs. A `beat` that was made on a whole second passed for a later one whose time a tool had rounded. Its time is now never a whole second (`OriginTest`) |
| `OriginTest`, `SimConsumer`, `CrowdedFeedScenariosTest`, `ClocksDisagreeTest`, `ProvenTimeTest`, `CatchUpScenariosTest` | As strict, or stricter |
| `Operation.endLivesAsAnswered` | Right. It follows an answer only once the true time has passed the expiry |

Of some 620 breaks in `sim/teeth`, 193 were then run, and seven went unnoticed. Three of those have a scenario now. A fourth left the log synced by its commit mark, and was mended.
The other three have tests now, and so has one of the nine that were run next.

| Break | Why no test noticed | Test |
|---|---|---|
| R16, a command that the mirror never saw outranks its closing | A switch now looks at the standby before it opens its source. `standby open` doesn't | `aMirrorClosesALostSourceAboveAnOpeningThatHasOnlyClaimedIt` |
| R11, a replica serves a catch-up although its map names later members | The scenario's restart beside a wiped disk now waits anyway. Two snapshots don't | `soDoTwoThatAreRolledBack` |
| R11, a file is renamed again before its name is durable | Loading the spare map now syncs the folder of the scenario's only shard at each start | `RenamesTest`, on a store alone |
| R4, an empty disk's reservation makes a restart seem unwitnessed | The pair had sealed, which excuses the restart by another rule | `norDoesOneThatHadYetToSeal` |

Another 23 breaks, of rules on lost and old disks, were then run. Each was noticed.

## A third reading

A third reviewer (a model) read the changes that came after the second.

| Test | Verdict |
|---|---|
| `Mishaps` (916cdb57) | As strict about data: a wait that it allows excuses no loss. It allows a little more than the nodes demand, since it counts anyone's reservation. With a planted needless wait, the same 16 of 300 seeds failed before and after the change, and none without the plant |
| `Aftermath.dropStaleSeeds` (6e7c0aa0) | Right. It restarts only a new node whose seed is both gone and unlisted, which happened twice in 150 seeds with `--membership`. With a planted wait for listed dead seeds, the same 8 of those seeds failed with it and without |
| `MembershipIT`, `CatchUpTest` (b53b7b68) | As strict about data, and weaker about availability because the promise is. Both demand the wait, and `MembershipIT` then reads every key. `RemovalIT` still removes a dead node without an operator's word |
| The ending of two scenarios of `TrusteeScenariosTest` (6e642682) | **Too weak.** It looked only at the snapshot's node, and gave up all three disks unasked. Now no pair may answer, the word covers only the disks that are named, and all three must record the loss |
| The expected failure in `StandbyExpiryScenariosTest` (05b2531b) | Too wide: any stall of the mirror matched it. It is a plain test now that [the bug](bugs/burst-takes-the-room-for-copies.md) is fixed |

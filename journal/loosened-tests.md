# The loosened tests, reread

Several tests were changed after they had failed. A reviewer (a model) who had made none of those changes read each one, and ran the course that it avoided where that was possible.

## Restored

| Test | What it avoided | Verdict |
|---|---|---|
| `LaterWriteScenariosTest`, an overwritten value (78b1c80a) | A value that is lost while its link stays up | **It hid [a bug](bugs/lost-datagram-leaves-a-reservation.md),** which is fixed. Both forms now run |
| The same, a lost release (418b24fc) | A coordinator that never reaches anyone again | Right to drop: the pair can't tell that from a write that reached the absent node. But the new form also mends the link to the partner, and a system could do without that. The stricter form is now an expected failure |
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
| `RestartIT` (e069703d) | **Weaker.** It would pass a needless demand for the operator, which only the simulator now notices. Allowing the demand only after a long absence was tried. The absence lasted 2.8 and 3.7 s on busy cores, and a seal takes 3 s, so that excused every run |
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
| `SecurityTest` | A right password that is called wrong | That fails the test |

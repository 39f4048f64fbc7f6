# A replica that missed a switch ended a life that the new primary had extended

**Verdict.** A replica proves the time only with peers that know of no later standby's gate than its own. Each pong carries that gate's generation.

**Found by** a developer (a model), by reading [the rule that only a primary ends a life](extended-life-is-absent-on-a-standby.md). It was shown in the simulator, in 5 of 5 seeds for each of two histories, and not on real processes.

**Cause.** A switch needs only two replicas of the old primary to become a standby's. The third still swept the old value when its time came, and repair spread the tombstone. The key was then absent until the new mirror's first copy reached it.

**Why the fix holds.** An expiry needs a peer's clock reading from after the value's end. If the new primary extended the life, it was open before that end, and both peers had saved the standby's gate before it opened. So that reading's pong shows the gate.
The time is then only unproven, so the replica neither expires the value nor serves it, until a standing brings the gate.

| Option | Result |
|---|---|
| The switch waits until every voter has the gate, as it waits for them to be quiet | Tried, and not committed. It cured a replica that had heard only of the closing. One that was cut off and sealed out still failed, in 5 of 5 seeds |
| A closed cluster ends no life either | Not built. The sealed-out replica is not even closed, and a closed cluster's reads would show expired keys |
| **The pong shows the gate** | Cures both |

A replica that was paused through the switch did not show the fault, since it was no longer whole when it woke.

**Also.** `mirror --verify` counted a key as changing if it was about to expire on the standby. An overdue value always looks so, which hid a stray. Only the source's copy now counts for that.

**Tests.** `StandbyLivesScenariosTest`, with breaks in `sim/teeth/standby-lives.txt`.

**Cost.** Up to ten bytes in a pong, in a cluster that has been a standby, and one comparison for each peer when a time is proven. Neither was timed.
After a switch that was interrupted half way, the old primary's partitions that are only closed may refuse reads of overdue keys until it is run again.

**What is left.** Peers of release 0.5.0 say nothing. Nor does a peer that has lost its disk since the switch, until it hears of the gate again.

# A restart or a move gives a busy key rival proposers, which void each other's rounds

**Found by** a developer (a model), who played [the planned changes](../planned-changes.md) in the simulator and traced the keys that failed.
Every process there ran for 0.5 to 4.5 ms between pauses of 10 ms on average, and paused for 150 to 300 ms about every ten seconds.

**How it showed.** Conditional writes of busy keys ran out of time, as in the fault set `rolling`, though a round took about 70 ms.

**Cause.** Coordinators go back to a returning replica, or leave a late one, each at its own moment. The key then has two or three proposers for a while.
Each prepared at once, and so voided the round under way. The loser then slept for three to four and a half steps, by an average that one stall had raised.
In one trace it slept for over 660 ms with six requests in hand, while its rival had long been idle.

**Fix.** Rivals take turns (`RightOfWay`). A replica that has promised a rival's ballot waits for that round's commit, and then prepares at once.
It waits for one round at most, for no longer than three usual ones, and not at all for a rival that is out of reach. Whoever has lost more turns bids higher.
Only timing and ballot numbers have changed, so 0.4.0 runs beside it. A node of that release still cuts in.

Three smaller rules made rivals, or cost round trips:

| Before | Now |
|---|---|
| A round that a new fence or epoch had voided counted as stuck. Its requests were sent back, and its coordinators left | It counts as outbid, and is tried again |
| The first proposer was chosen among the voters, so a swap changed it for keys that the leaver never had | It is chosen among the members, as for reads |
| A request that met a replica without a vote read the key before it tried the next | It goes on unread, unless a second declines |

| Failed requests, in six seeds | Before | With turns, and the first row above |
|---|---|---|
| Six nodes restart, a zone at a time | 24 of 84,445 | 4 of 81,802 |
| Three nodes grow to nine | 9 of 111,247 | 0 of 111,475 |

**Attempts that failed.**

- Timing only committed rounds. Three proposers that start together have seen none, and duelled for a second. Two voided rounds in a row now count too.
- Going on unread however many replicas are catching up. A request then never came to its read, which a client's test relies on.

**Tests.** `RivalProposersTest`, with breaks in `sim/teeth/late-loops.txt`. Without the fix, `norDoThree` fails 22 increments.

**Cost.** If a proposer freezes within a round, or gives one up, its successor waits until that round has lasted three usual ones, and a second at most.

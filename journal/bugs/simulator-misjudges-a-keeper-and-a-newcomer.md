# The simulator misjudged a stopped keeper, and a newcomer beside an open round

**Found by** a sweep of 8,000 new seeds in each mode. No node had answered wrongly.

| Seed | Verdict | What had happened | Change |
|---|---|---|---|
| 1011006029, `--membership` | A key read as absent after `accept-loss` | Its only copy was on a node that the simulator had stopped for the command. Such a copy is set aside, and `Excuses` did without it only once the operator had discarded it. This read came just before that | `Excuses` does without it from the stop. `Remains` still demands that the node keeps it |
| 1012002427, `--membership --conditional` | A clean newcomer keeps a key that a member lacks | The key had never been deleted. An old proposal was committed after a purge had passed its counter. The newcomer had the commit, and the member still had the open record | `SiftFaults` passes over a key whose round is open on the member |

**Checked** by an independent tester (a model) who did not write it. Both changes are a little looser than before. Any open round excuses a newcomer's key, whatever it proposes. And a keeper's copy is optional even if the keeper returns in time, though `Remains` still demands that it is kept.

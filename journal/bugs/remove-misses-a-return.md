# `node remove` fails late and vaguely if the node returns meanwhile

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two of three nodes were frozen, and thawed 6 s into `node remove` of one. After a minute the command exited with 1 and "the leader has not removed it; see 'steadytail status'". `status` was healthy.

**Cause.** `AdminClient.remove` sorts the named nodes into running and silent ones once, and checks only then that three would remain. It goes on asking the leader to give up a node that answers again.

**What is not at risk.** That first view does not give up a node that is back. The leader gives up only one that it misses itself. It has any other hand its data over, or keeps it if fewer than three would remain.
With no leader, the command looks again before each rebuild of the map, and stops if the node answers.

**Fix.** Each retry counts a node that answers again as one that hands over, and repeats the check. By reading, that also ends a second false failure: with enough nodes left, the command timed out if the drain outlasted its minute.
Nodes are never sorted the other way, since a moment's silence must not give one up.

**Tests.** `LateRemovalTest`.

**Cost.** None.

# Two drains waited for each other

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `node drain a0` and `node drain a1` began together on a healthy cluster. Each said that the other was being drained, until its `--wait` was up.

**Cause.** A drain marked its node and then waited until no peer was marked. A mark did not say whether its node had been cleared or only waited.

**Fix.** A drain that only waits holds up no other, except that of those which could go, the lowest id goes first. A command that finds no objection makes a *claim* on its node, and checks again.
Claims count against every drain, so of two that race, at least one sees the other and withdraws. `safe-to-stop` still objects to any drain. A mark by 0.5.0, or on a node of 0.5.0, counts as a claim.

**Designs that were dropped.**

- Dropping the mark and trying again later. A repeated command would drop the mark of a node that had been cleared, and two nodes could stop. `--cancel` would also go unnoticed meanwhile.
- Numbered tickets, as in the bakery algorithm. A ticket that is drawn while a cleared node is silent can come before that node's.

**Tests.** `RivalDrainsTest`, with three breaks in `sim/teeth/drains.txt`.

**Cost.** One more census for each drain, and three optional fields in control messages. Two drains of nodes that still run 0.5.0 wait for each other as before.

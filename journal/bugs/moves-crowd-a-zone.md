# Moves put two copies in one zone, and losing it lost writes

**Found by** an independent tester (a model) of membership, on real processes.

## How it showed

a2 and d1 joined a1, b1 and c1, and c1 was removed. Some partitions went from {a1, b1, c1} to {a2, b1, d1} by way of {a1, b1, a2}. Zone a was cut off, acknowledged writes by itself, and was lost with all 10 of them. Growth alone took up to a fifth of the partitions through such a step.

## Cause

Only the plan kept zones apart. `Mover` chose a leaver, and merely preferred a newcomer from the same zone. If there was none, it took any.

## Fix

One rule, in `Zones`: no move gives a zone a further copy while another zone has an active node and no copy. A removed member holds no copy.

- `Mover` begins only such moves, and prefers those that relieve a crowded zone.
- It calls a move off that has come to break the rule, as when a third zone joins, or when a leader of 0.4.0 began it.
- `Steps` checks it on every change of the map, but for those in which the holders correct the map.

The rule can't block a sound plan. The two members that stay are in at most two zones, so a plan over three has a newcomer in another.

## What lost

| Option | Why not |
|---|---|
| Only sort the moves, best first | If a zone's nodes are silent, the plan itself can crowd another zone |
| Check only as a move begins | A copy can take hours, and zones can change meanwhile |

## Tests

`ZonesTest` in `sim` checks every map of four changes, and all four failed before. `ZonesTest` in `cluster` follows every order of moves in 1,000 random clusters. The break is in `sim/teeth/zones.txt`.
The random seeds had missed it since all their nodes were in one zone. Those with `--membership` now have one to four.

## Cost

A partition whose missing zone has only silent nodes keeps its leaver, or stays at two copies, until one of them returns or is removed. The planner already did that in most such cases. Nothing changes while a node of 0.4.0 leads.

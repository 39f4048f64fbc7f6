# Which node a cluster client is sent to

**Problem.** The nodes' ports advertised equal ranges. Beyond three nodes, most commands then reached a node without their key, and needed two remote votes. And a restarted node got all its slots while it was cold.

Whenever a slot shifts, a client's unawaited commands can overtake each other, and no server can prevent that. So the designs were judged by how often slots shift.

## Slots on holders

| Option | Outcome |
|---|---|
| A holder for each partition, as on the shards' ports | 190 KB for every client, even on three nodes |
| Cut each run of partitions with the same holders in three | Dropped on paper. The cuts would shift with every partition that moves |
| The replica that caches the slot | Dropped on paper. That changes with every slot, and wider stripes would load large clusters' disks unevenly |
| Fixed stripes that take turns among their holders (chosen) | Below |

These are computed from the planner's maps, with a zone for each node. **The saving in CPU was not measured.** Before, shares were equal, and each join shifted half of the slots.

| Nodes | Ranges | Largest share over the mean | Shifts for 100 slots as one more node joins |
|---|---|---|---|
| 3 | 3 | 1.00 | 115 |
| 6 | 209 | 1.03 | 27 |
| 12 | 229 | 1.11 | 17 |
| 30 | 864 | 1.08 | 6 |
| 60 | 941 | 1.21 | 3 |

Building a topology takes a loop 1 to 8 ms while that code is cold.

## Slots shifted with no failure

We polled three loaded nodes for 105 s, and eight times one left a node out. A silence of 8 ms was enough. A node whose link is up now has 0.5 s.

## Waiting until a node is warm

*This wait was later [removed](bugs/nodes-disagree-on-slots.md).*

Leaving out every cold node was dropped on paper: a node that stalls turns cold again, and in a new cluster the first to be warm would get every slot. So `Absences` only prolongs an absence of a second or more, and only if two other nodes are warm.

A node was killed under load at second 10, and answered again at 16. All three gave it its slots back between 54.1 and 54.2. The effect on the tail was not measured.

## Nodes that disagreed

A client asks any node, so two nodes that disagree give it two more shifts. `ClusterModeTest` showed three ways.

| Disagreement | Cure |
|---|---|
| From 17.8 to 19.5 that node advertised itself, since it had yet to hear from the others | It holds its answer back until it has. An error would have failed clients with one seed |
| A node that started knew of no earlier outage, so it advertised a node that the others still waited for | It asks all nodes that share a partition with it |
| With two of three cold, the later one waited for neither, and the others still for the first | Nobody waits once fewer than two others are warm |

**What is left.** A node that has no link to another, or joined after its outage, never saw it down. A client that asks such a node gets two more shifts. Only a mark in the map would end that.
A node without slots also does not warm its Redis code.

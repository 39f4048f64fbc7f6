# Finding failures and spreading the map

## The problem

The leader must hear within about a second that a move's holder has died, and how each move is doing.
Every node must get a map change within 2 s. No node's cost may grow with the cluster.

## Options

Measured by `ScaleTest` in the simulator, with four writes a second for each node. The star is the
same code with `RollCall.FAN_OUT` set to 1,000. Messages and peers count repair and control together.

| | Busiest node's messages a second, 60 and 1,000 nodes | Its peers | Spread at 1,000 nodes with a third frozen |
|---|---|---|---|
| Star: the leader calls everyone | 428 and 1,563 | 80 and 1,013 | 1 ms |
| Tree of eight | 372 and 171 | 32 and 25 | 950 ms |

The star is simpler and cannot be slowed by a dead relay, but fails the cost rule at the leader. The
mean is the same for both, so a test of the mean alone would have passed it.

Two others were thought through and dropped. A fixed tree by node id needs rules for adopting orphans,
and each rule is state that can be wrong. Gossip gives the leader no prompt, complete view, which a swap
needs. In the tree that was built, the list of nodes travels with each call, and a relay that is silent
for 250 ms is passed over. A new leader therefore needs nothing but the map.

## What else rides on it

A node follows the map from whoever called it, with the same messages that clients use. The call also
carries how long each silent node has been silent, so the 15 minutes before replacement survive
elections. A node that nobody calls asks a random member for the map each second. That is how a removed
node learns to stop.

`status` does not use the tree. It has to work without a leader, so it asks each node itself.

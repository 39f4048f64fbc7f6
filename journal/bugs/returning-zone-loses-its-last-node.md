# The last node of a returning zone was removed for good

**Found by** an independent tester (a model) of the operator's tools, on real processes.

## How it showed

A zone of two nodes was away for longer than `replace-after`. They were started 3 s apart. As soon as the first answered, the second was removed, with its sound disk.

## Cause

Replacement stops while many nodes are silent, but their silence went on counting. Once few were left, they were all overdue.

## Fix

While many nodes have been silent for half of `replace-after` or more, and for a whole `replace-after` from then, none is replaced. A new leader waits that long too if the last one was holding back.

Starting the wait again whenever many nodes are down lost on paper: beside one dead node, each restart of another would put its replacement off.

## Test

`GrowthAndLossTest.theLastNodeOfAReturningZoneGetsItsWholeTime`, with and without a change of leader. Both failed before.

## Cost

A node that never returns from such an outage is replaced 15 minutes later than before, unless an operator removes it. So is one whose replacement was held back for another reason when the leader changed.
A leader that is elected straight after its own restart has heard from no other, and doesn't know of the wait.

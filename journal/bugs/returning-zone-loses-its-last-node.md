# The last node of a returning zone was removed for good

**Found by** an independent tester (a model) of the operator's tools, on real processes.

## How it showed

A zone of two nodes was away for longer than `replace-after`. They were started 3 s apart. As soon as the first answered, the second was removed, with its sound disk.

## Cause

Replacement stops while many nodes are silent, but their silence went on counting. Once few were left, they were all overdue.

## Fix

While many nodes have been silent for half of `replace-after` or more, and for a whole `replace-after` from then, none is replaced. The roll call tells every node how much of that is left, and they tell a new leader.

At first a new leader only guessed, from whether the last one was holding back. An independent tester (a model) of that fix restarted the leader before any node was due, and the last node was removed early again.

Starting the wait again whenever many nodes are down lost on paper: beside one dead node, each restart of another would put its replacement off.

## Test

`GrowthAndLossTest.theLastNodeOfAReturningZoneGetsItsWholeTime`, with and without a change of leader. Three of its five cases failed with the first attempt, and the other two with no fix.

## Cost

A node that never returns from such an outage is replaced 15 minutes later than before, unless an operator removes it. Two control messages have a new field, which 0.4.0 passes over.

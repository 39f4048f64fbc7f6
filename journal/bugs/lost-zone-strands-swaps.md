# Losing the largest zone during a move stopped keys that had two running copies

**Found by** an independent tester (a model) of membership, on real processes.

## How it showed

Of a1, a2, a3, b1, b2 and c1, b2 was being removed when zone a died. About 10 of 3,000 keys were refused for as long as the zone was away.

## Cause

A swapped partition has two voters, and only the map's leader can undo a swap. b2's seat had gone to zone a, which then had three of five, so no leader was left.

## Fix

With three or more zones the group has five seats only if no zone needs three of them, and otherwise three.

**That first attempt was not enough.** Seats change one at a time, so the group passes through four, of which one zone has half. That second is just when a removal's first swaps come, and three of the scenario's six moments still failed. So swaps and changes of seats now take turns. Neither waits for more than 20 s, or a seat that can't be filled would stop every rebuild.

Letting a weighted majority rebuild the map lost on paper: two such majorities need not meet, so both sides of a split could lead.

## Test

`ZonesTest.losingTheLargestZoneDuringARemovalStrandsNoPartition` failed at all six moments before. Two breaks are in `sim/teeth/zones.txt`.

## Cost

A cluster whose other two zones have one node each has three seats, not five. If two of them are lost, the map is rebuilt after 20 s. Swaps wait about two seconds for each seat that moves.
A seat that has been silent for 20 s can still move to a zone that has two. Losing that zone as well is a second fault.

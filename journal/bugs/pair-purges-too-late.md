# A pair purged too late, and refused new keys

A developer (a model) found it by running `faults/all DIR pair` on three cores. It also failed on four, and so did 0.2.0.

## How it showed

With a node down, deletes took the other two's indexes to 90% in half a minute. The steady load filled the rest in about 105 s more, before they
had purged, and new keys were refused. The docs promised that none would be. No answer was wrong, and no write was lost.

## Cause

A sealed pair begins its proof at 40% of the index, and means to use it at 80%. But a proof waits for two eras of a minute each (R7), and then for several
rounds of pulls, however little room is left. So the pair was late whenever the last 60% filled in about two minutes.

## Fix

While a sealed pair's index is 80% full or more, its eras last a tenth as long: `Purge.leastEraNanos`. Every step of the proof stays.
Safety rests on the count of eras, not on their length. The fault test, unchanged, then held: the pair purged within 25 s of reaching 90%.

Two other cures were not built. Eras with no least length would refuse ordinary writes for as long as live keys kept the index above 80%.
A proof that began at the seal would cover only the tombstones from before it, and the next would take as long.

## Test

`FullPairScenariosTest` fails without the fix, with "no memory for more keys". `sim/teeth` has the break.

## Cost

While a node is down and the index is that full, a write that takes over six seconds may be refused as too old, where it had a minute.
Each partition with tombstones then saves its state up to ten times as often. No format or message changed.

## What is left

No purge is instant, so deletes that fill the last fifth of the index before it ends still get new keys refused for a while. [The docs](../../docs/operations.md#a-full-index) say so, and `aBurstOfDeletesLeavesAPairRoomForNewKeys` is expected to fail. Refusing deletes instead would only move the outage, and a purge without proof would bring keys back.

From reading: `full_pair` waits for the index to reach 90%. On a machine so slow that the pair purges between 80% and 90%, it would wait in vain, and fail.

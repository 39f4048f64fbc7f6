# A stop that was called safe ended every lease

**Found by** a reviewer of the code (a model), and on real processes by an independent tester (a model) of membership.

## How it showed

A fourth node joined, and died before it held a partition. `node drain a1` said that a1 was safe to stop. Two minutes after that stop the other two had no lease, and refused every key.

## Cause

`StopCheck` asked about leases only for a zone. For one node it looked at partitions alone, and a node without any still counts in the electorate.

## Fix

Both questions go through one method, which asks about leases. A node that is being drained counts as gone too, so that two drains can't each rely on the other's node. Nothing else was tried.

## Test

`ZonesTest.aNodeIsNotSafeToStopIfTheRestCouldNotRenewTheirLeases`, and a break in `sim/teeth/zones.txt`.

## Cost

Such a drain waits until the dead node is started or removed. `status` still calls that cluster healthy, with a warning, since every key has three copies.

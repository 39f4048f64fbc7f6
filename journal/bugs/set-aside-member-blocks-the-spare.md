# A member whose copy is set aside keeps a spare node from being used (open)

**Found by** an independent tester (a model) of the fixes to `accept-loss`, on real processes. It showed in both runs, and the control passed.

After a second accepted loss, [a member's given-up disk](given-up-disk-counts-as-the-good-copy.md) was rightly set aside. But all 16 partitions stayed unavailable until `node discard` was run, 50 s later. All 400 keys were then right.

No fix has been tried, and it has no test yet.

# A node that restarts without free inodes counts as failing (open)

**Found by** an independent tester (a model) of the fixes to disks, on real processes. It was run once, with no control.

All three disks were out of inodes. After restarts the nodes said that their disks return errors, and refused reads and deletes too. Once inodes were freed they healed, and all 3,001 keys were right.

[Such a disk should count as full](disk-without-inodes-counts-as-healthy.md). Why these did not is not known.

No fix has been tried, and it has no test yet.

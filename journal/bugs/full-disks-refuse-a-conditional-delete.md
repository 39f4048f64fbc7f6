# Full disks refused `DELIFEQ`, `GETDEL` and a transaction's `DEL`

**Found by** an independent tester (a model) of the clients.

**How it showed.** With three full disks a plain `DEL` worked, and every conditional one was refused. So no lock could be released, though the manual said that it could.

**Cause.** A round first stores a record. That is a value to the store, and only tombstones passed a full disk.

**Fix.** A request that can only delete is admitted as a tombstone is, and a record that proposes no value draws on the reserve, as the end of a round already did.

**Not changed.** `HDEL` and its like store a new value, so full disks refuse them.

**Test.** `FullDiskScenariosTest.fullDisksTakeAConditionalDelete`, with a break in `sim/teeth`.

**Cost.** Each such delete leaves a record of about 130 bytes on a full disk until it is purged. Those share an allowance with the tombstones of keys that are not stored.
An independent tester (a model) of this fix used it up with 1,400 to 6,100 conditional deletes. Both kinds were then refused, while reads and plain deletes of stored keys went on.
The fix was kept, since the old code was worse: with two full disks it left 4,200 such deletes uncertain, and 600 of 600 of their keys unreadable after a restart.

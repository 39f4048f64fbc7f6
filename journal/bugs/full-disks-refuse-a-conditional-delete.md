# Full disks refused `DELIFEQ`, `GETDEL` and a transaction's `DEL`

**Found by** an independent tester (a model) of the clients.

**How it showed.** With three full disks a plain `DEL` worked, and every conditional one was refused. So no lock could be released, though the manual said that it could.

**Cause.** A round first stores a record. That is a value to the store, and only tombstones passed a full disk.

**Fix.** A request that can only delete is admitted as a tombstone is, and a record that proposes no value draws on the reserve, as the end of a round already did.

**Not changed.** `HDEL` and its like store a new value, so full disks refuse them.

**Test.** `FullDiskScenariosTest.fullDisksTakeAConditionalDelete`, with a break in `sim/teeth`.

**Cost.** Each such delete leaves a record of about 130 bytes on a full disk until it is purged. It never takes the room that plain deletes and cleaning need.

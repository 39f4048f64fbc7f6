# After an upgrade, full disks kept new nodes out

**Found by** an independent tester (a model) of [the spare map's reserve](split-at-a-commit.md).

**How it showed.** A cluster was founded on 0.4.0 and upgraded with room to spare. Once its disks were full, it admitted no new node or disk.

**Cause.** Only a save makes the reserve, and the spare map was saved only when the members changed. Its first save had to double the file.

**Fix.** A spare map that is found with one copy is saved again at once. That costs one save at the first start.

**Test.** `SpareMapReserveTest`.

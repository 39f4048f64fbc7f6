# One node added to three full ones leaves some full (open)

**Found by** an independent tester (a model) of the disks.

**How it showed.** Disks of 80, 80 and 72 MiB filled, and one roomy node was added. Minutes later one or two old nodes were still full, and in two runs of four, writes stayed refused. No read was wrong. Three new nodes cured it.

**Causes.** Two are known. A run on real processes with the cleaner's figures printed showed the state of each.

1. *The reserve counts files, not bytes.* `BlankFiles.noteLack` wants six blank files beside those for an image, and `Space.isFull` holds while one is lacking and there is no free space to make it. Files that were made under fast writes are several MiB each, and a tight disk keeps them whole. One node was full with 17 MiB in six blank files and 492 KiB free: a seventh takes 512 KiB free. Cleaning can't help, since no segment is under `MAX_UTILISATION`.
2. *Two full nodes wait for each other.* A leaver keeps its copy until every member is whole (`Holding.act`). When two nodes are full and behind, each is still a member of what the other gave away. One had handed over 16 of 64 partitions, and its store still held all 10,910 values. `Mover.isSound` also holds back each move in which a member that stays is behind.

**Why it is open.** No fix was tried, since neither is small and clearly safe. Deleting a large blank file to make small ones lets another program take the space that deletes depend on, so the file must be split in place. Dropping a copy sooner leaves fewer than three whole ones.

**Way out.** Give the full nodes more space, or add three nodes.

**Test.** `DroppingTest` is expected to fail, and shows the first cause. The second has no test yet. One was tried in `FullClusterTest`: `fill`, one new node, 150 s. All three stayed full, but no partition moved at all, which is not the second cause and has not been traced.

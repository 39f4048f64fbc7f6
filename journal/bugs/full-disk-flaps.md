# A disk that another program has filled counts as healthy, on and off (open)

**Found by** an independent tester (a model).

**How it shows.** Another program took every free byte of one node's disk, under a light load of overwrites. `status --check` passed, `steadytail_disk_full` was nearly always 0, and `node drain` cleared a peer. In some runs, writes were refused after that peer's stop.

**Cause,** by reading. `Space.isFull` compares the free and blank bytes with the reserve, with no margin. The log uses blank files up and cleaning makes them again, so the sum keeps crossing that line. `Checkup` ends the trouble after four good ticks, and `node drain` asks until one check passes.

No fix has been tried.

**Test.** `FlappingDiskTest`, which is expected to fail. It shows one store going in and out of trouble, and not what `status` or `node drain` make of that.

# A disk too full for large values dropped them all, and was called healthy

**Found by** an independent tester (a model) of the disks.

**How it showed.** A node with a small disk held 71 of 136 values of 2 MB, and never fetched the rest. `status` was healthy and its peers were safe to stop. With three small disks, every such write ended `UNCERTAIN`.

**Cause.** The log refuses a large value below twice the reserve, but the disk counted as full only below once the reserve. The refusals kept it between the two for good. A partition that repair could not fill still counted as whole.

**Fix.** `Space` remembers the largest value that it refused, and the disk counts as full until that would fit, for admission and for stepping aside. A partition is not whole while it is starved of some peer's writes. That is kept by peer, since a success with one says nothing of the other. Starvation doesn't hold up moves, which may be its cure.

**Tests.** The last three scenarios of `HealthScenariosTest`.

**Cost.** Once a large value has been refused, small ones are too, with up to a reserve more free space than before. Admission doesn't know a value's size, so the first large write that meets two such disks still ends `UNCERTAIN`.

# After a start on a full disk, a restored folder went unnoticed

**Found by** an independent tester (a model) of [the fix for restored folders](rsync-restore-unnoticed.md).

**How it showed.** A node started with no free block, and later got space. An older backup was then put back with `rsync`, beside a second lost disk. `status` was healthy, and 200 of 200 answers were wrong.

**Cause.** Renewing `origin` needs a block, and was tried once.

**Fix.** It is tried every second until it succeeds. A restore within that second of the space returning still went unnoticed, until [the mark needed no block](restores-in-place.md).

**Test.** `OriginTest.aMarkThatFailsIsTriedAgain`.

**Cost.** None.

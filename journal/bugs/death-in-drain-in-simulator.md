# The simulator's operator never gave up a node that died while it drained

**Found by** a sweep: membership seed 770575 at 6c864801 did not converge. Node E stayed `LEAVING`, with two partitions.

**Cause.** It is in the simulator, and the seed's wrong maps play no part. E's machine was destroyed while the process that it had replaced still ran. That process answered `node remove`,
so the command began a drain and did not give E up. Then it was killed too. A drain needs its leaver, so the partitions went on with two copies, as after any death. `status` says to remove the node again,
and `replace-after` does it in 15 minutes, but the simulated operator did neither.

**Fix.** It repeats the removal of a destroyed node that is still leaving. With that change alone, the seed passes at 6c864801.

**Test.** `DeathInDrainScenariosTest`, which also checks what `status` says.

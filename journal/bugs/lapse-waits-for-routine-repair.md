# On a slow link, a failed write held its key's conditional writes for half a minute

**Found by** an independent tester (a model) of the core.

**How it showed.** With 2,048 partitions and 20 ms between nodes, `APPEND` was refused for up to 20 s after a `SET` of the key had failed, and with 60 ms for 35 s. The manual says about a second.

**Cause.** A reservation ends once its replica has pulled from both peers. That round of repair waited behind the routine rounds of every other partition, and on such a link their line is always full.

**Fix.** A round that someone waits for moves to a second line, which gets every other turn.

**Test.** `RepairTest.aFailedWriteIsNotHeldUpByThePartitionsThatWaitForRoutineRepair`, which fails without the fix.

**Cost.** Routine repair gets half of the turns while many writes fail.

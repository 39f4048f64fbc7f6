# The eager collector makes some scripts run out of time

**Found by** an independent tester (a model) of [the fix that brought it](garbage-ends-a-script.md).

A loop that joins 5,000 fields onto one string took 147 to 225 ms, against 44 to 79 in 0.4.0. With 8,000 it was stopped, and changed nothing. So was a loop that calls `collectgarbage('step')`.

While Lua's heap is small, every second or third join makes it grow by 30%, and so starts a whole cycle. A script's own step is a whole cycle too.

**Fix.** Lua's heap gets a ballast of 32 MiB, which is never touched, and a cycle starts at a growth of 20%. So a small script is collected every 6 MiB, and one that keeps 64 MiB at 83, as before.
The ballast is left out of the limit and of what scripts see. A script's own steps are saved up until they pay for a cycle.

**What lost.** A pause that depends on the heap's size could be chosen only every 5,000 steps, and a script can pass the kernel's limit between two of those.

**Tests.** `ScriptsTest.collectingGarbageLeavesASmallScriptItsTime` and `aSmallHeapIsNotCollectedEveryFewJoins`. The tests of the memory limit are unchanged.

**Cost.** 32 MiB of address space, and up to 6 MiB of garbage in an idle process.

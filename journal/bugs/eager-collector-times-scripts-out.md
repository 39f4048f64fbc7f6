# The eager collector makes some scripts run out of time (open)

**Found by** an independent tester (a model) of [the fix that brought it](garbage-ends-a-script.md).

A loop that joins 5,000 fields onto one string took 147 to 225 ms, against 44 to 79 in 0.4.0. With 8,000 it was stopped, and changed nothing. So was a loop that calls `collectgarbage('step')`.

While Lua's heap is small, every second or third join makes it grow by 30%, and so starts a whole cycle. A script's own step is a whole cycle too.

No fix has been built. A pause that depends on the heap's size could be chosen only every 5,000 steps, and a script can pass the kernel's limit between two of those. The earlier fix stays, since without it garbage ends the Lua process.

`ScriptsTest.collectingGarbageLeavesASmallScriptItsTime` shows it, and is expected to fail.

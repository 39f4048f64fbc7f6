# A script's own error was taken for a failed allocation

**Found by** an independent tester (a model) of scripts.

**How it showed.** `error('the host has not enough memory')` dropped the script's writes, gave a false reason, and ended the Lua process.

**Cause.** The sandbox went by the last three words of an error.

**Fix.** Only Lua's exact text counts, and not where it reaches the script's outermost handler, which Lua never calls for a failed allocation. Any other error with those words only starts the interpreter anew, within its process.

**Test.** `ScriptsTest.aScriptsOwnErrorIsNotTakenForAFailedAllocation`. **Cost.** None.

**What is left.** A script that raises exactly that text, with no position, and catches it itself, is still stopped.

## A script that ran out of time was told that it took too much memory

A developer (a model) saw that once, in `ScriptsTest.anEndlessScriptIsStopped`. The check of the limits could fire in the few steps after the outermost protected call, and the host takes any error from there for lack of memory.
It now passes over that function. With the limit cut to 0.5 ms, we started a script at each of the check's 5,000 phases: 2 gave the wrong reason before, and none after. That sweep is no test, since it would take 20 minutes at the real limit.

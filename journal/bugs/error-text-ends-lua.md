# A script's own error was taken for a failed allocation

**Found by** an independent tester (a model) of scripts.

**How it showed.** `error('the host has not enough memory')` dropped the script's writes, gave a false reason, and ended the Lua process.

**Cause.** The sandbox went by the last three words of an error.

**Fix.** Only Lua's exact text counts, and not where it reaches the script's outermost handler, which Lua never calls for a failed allocation. Any other error with those words only starts the interpreter anew, within its process.

**Test.** `ScriptsTest.aScriptsOwnErrorIsNotTakenForAFailedAllocation`. **Cost.** None.

**What is left.** A script that raises exactly that text, with no position, and catches it itself, is still stopped.

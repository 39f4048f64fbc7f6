# Scripts that waited for Lua got plain commands refused

**Found by** an independent tester (a model) of [the fix that brought it](reading-scripts-pass-the-window.md). No release has it.

**How it showed.** Fifty clients ran `EVAL_RO` on 780 KB behind runaway scripts. A third of other clients' `MGET`s and large `SET`s were refused.

**Cause.** Each script kept its value for up to 1.2 s, within the 24 MiB that all commands of a loop share. Those that found no room waited in the common line.

**Fix.** Values under read-only scripts may take 8 MiB of that memory, and further scripts wait in a line of their own (`Admission`). Values of up to 1 KiB pass it.

**That was incomplete,** as another tester (a model) showed with replies of 20 KB, also on 0.4.0. A script whose reply passes 16 KiB runs again with 2 MiB kept for it, and a dozen of those held all the memory.
They now share 12 MiB in a third line, whether they write or not. In the values' line, four of them would have made every script with a value of over 1 KiB wait.

**Tests.** `ScriptsTest.alsoIfTheScriptsThatWaitHaveReadLargeValues` and `orHaveLongReplies`.

**Cost.** A script that finds those 8 MiB taken reads its value twice. A loop runs six scripts with long replies at once, not twelve.

**Not done.** Transactions that write, have a script and return values still share their line with `GETEX` and its kin, as in 0.4.0.

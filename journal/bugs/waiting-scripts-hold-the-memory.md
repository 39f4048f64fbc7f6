# Scripts that waited for Lua got plain commands refused

**Found by** an independent tester (a model) of [the fix that brought it](reading-scripts-pass-the-window.md). No release has it.

**How it showed.** Fifty clients ran `EVAL_RO` on 780 KB behind runaway scripts. A third of other clients' `MGET`s and large `SET`s were refused.

**Cause.** Each script kept its value for up to 1.2 s, within the 24 MiB that all commands of a loop share. Those that found no room waited in the common line.

**Fix.** Values under read-only scripts may take 8 MiB of that memory, and further scripts wait in a line of their own (`Admission`). Values of up to 1 KiB pass it.

**Test.** `ScriptsTest.alsoIfTheScriptsThatWaitHaveReadLargeValues`.

**Cost.** A script that finds those 8 MiB taken reads its value twice.

**Not done.** Transactions that write, have a script and return values still share their line with `GETEX` and its kin, as in 0.4.0.

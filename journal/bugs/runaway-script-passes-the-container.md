# One runaway script took a node past its container's limit

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A script that doubles a string took a full node and its Lua process from 883 to 1,145 MiB, of 1,024.

**Cause.** The node kept 40 MiB for Lua, but the kernel allowed each of up to four processes 384. Lua's own check comes every 5,000 steps, and doubling needs 100.

**Fix.** The kernel gives Lua 96 MiB, beside a fixed Java heap of 64. A process that reaches that is replaced. A node keeps 192 MiB for the first, or an eighth of its memory if that is less. It starts only as many more as fit in its slack.
The kernel's killer takes those processes first, and the systemd unit then lets the node go on. The same run now stays under 900 MiB.

**What lost.** One limit of 128 MiB for Lua and a growing heap failed an honest script in the tests: memory that earlier scripts had freed still counted.
Keeping all 192 MiB everywhere would stop a container of 512 MiB from starting. Counting each allocation would need a call into Java for every one.

**Tests.** `ScriptsTest.theKernelGivesAScriptRoomForItsLimitAndLittleMore` and `whatEarlierScriptsTookCountsAgainstNoLaterOne`, and `MemoryPlanTest.aFullNodeOfOneGibHasRoomForARunawayScript`. No real kill by the kernel was tried.

**Cost.** Where memory is short, data gets up to 152 MiB less. A server with under 3 GiB has one Lua process, so its scripts wait while that is replaced.

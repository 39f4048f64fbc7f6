# One node that can't start Lua gets scripts refused through every node

**Found by** an independent tester (a model), on real processes.

**How it showed.** The JDK was moved under a running node, and its Lua process was killed. Scripts on 11 of 30 keys were refused through the other nodes, while `status` said healthy. Killing the node ended it.

**Cause.** That node goes on proposing for its keys. Its refusal counts as the script's answer, so no other replica is tried.

**Fix.** A replica whose Lua processes have all failed to start declines requests with scripts, and their coordinators go on to the next. The reason that it gives is one that 0.4.0 knows.

**Test.** `ScriptOutagesTest.aNodeWithNoLuaProcessIsNoWorseThanADeadOne`.

**Cost.** One more round trip for those keys meanwhile.

That node still refuses the scripts of its own clients, since it can't even compile them. `status` warns of it: `ScriptOutagesTest.theStatusNamesANodeWithNoLuaProcess`. It is no problem of health, which would hold up the restart that cures it.

# One node that can't start Lua gets scripts refused through every node (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** The JDK was moved under a running node, and its Lua process was killed. Scripts on 11 of 30 keys were refused through the other nodes, while `status` said healthy. Killing the node ended it.

**Cause.** That node goes on proposing for its keys. Its refusal counts as the script's answer, so no other replica is tried.

**Fix.** None yet. A replica with no Lua process could decline scripts.

**Test.** `ScriptOutagesTest` is expected to fail.

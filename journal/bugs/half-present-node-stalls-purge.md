# A node that keeps restarting, or one broken link, stops purging

Cured since: see [purging through faults](../purging-through-faults.md).

**Found by** an independent tester (a model) of the core.

**How it showed.** Keys with a life of a second were written steadily into small indexes. With one node killed and started every 40 s, or two nodes that reached only the third, tombstones filled the indexes,
and new keys were refused until the fault ended. With that node dead throughout, none was. No answer was wrong.

**Cause.** A purge's proof needs two eras under one fence, and each start makes a new fence (`Proof.stillHolds`). It also needs word from both peers, or a seal, and no seal forms while the third hears both ends of a broken link.

**No fix was tried.** It needs a proof that outlives a fence, or passes through a peer. That changes the rule that keeps deleted keys deleted, and was found too late to be checked. Stopping the node for good lets the other two purge.

**Test.** Two cases of `StalledPurgeScenariosTest` are expected to fail.

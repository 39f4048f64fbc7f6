# A starting node takes every core to touch its heap

**Found by** a developer (a model), who sampled each thread's run time in [the planned changes](../planned-changes.md) of `lifecycle`.

**How it showed.** In the first two seconds after nine nodes were started, 13 requests failed. None of the nine had reached `main`.

**Cause.** The JVM touches its heap with a thread for each core. Those 72 threads took 6.4 of the eight cores, and the loops that served fell from 2.2 cores to 0.4.

**Fix.** The launcher has a node touch its heap with one thread. In three runs no request failed in those seconds, and in the one that we sampled the loops kept 0.8 cores.

**Attempt that failed.** The same for gateways. `faults` starts its load without waiting for the gateway, which then came too late, and one gateway is no crowd.

**Test.** `HostIT.aStartingNodeTouchesItsHeapWithOneThread`.

**Cost.** A node with idle cores starts later, by the time that one core needs for its heap. That was 0.3 to 0.7 s here.

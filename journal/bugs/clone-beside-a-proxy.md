# A clone took writes while its original read by proxy

**Found by** the developer of [the vote by proxy](../proxy-vote.md), by reading. A scenario then showed it.

**How it showed.** A's disk hangs, and B stops, leaving C a proxy. A clone of C starts while C and A are out of B's reach. B and the clone acknowledge a write. The first C, seconded by A, then returns the old value.

**Cause.** The proxy ends when B fetches from its holder. B fetched from a process with C's disk, and took it for the holder.

**Fix.** B saves which process it left the proxy with. Until it has caught up, only that process's seal is enough by itself (`Recovery.holdsAnyProxy`). Any other needs a new term, which A must hear of, and A then seconds the old one no more.

| Option | Verdict |
|---|---|
| A proxy that ends after some time, which a restarted holder waits out | It must last for B's whole restart, and safety would rest on clocks. Not built |
| A confirms in its pongs that it has heard of the new fence | Would spare the wait below. It needs a message for each partition that passes a hung disk, and so a new cluster version. Not built |

**Test.** `SlowDiskScenariosTest.aCloneOfTheHolderTakesNoWriteWhileTheOriginalReadsByProxy`, with a break in `sim/teeth/proxy.txt`.

**Cost.** If A can't store, B is stopped, and C restarts before B has caught up, their keys wait until A can store or is removed. They used to be served. A farewell takes one more sync.

# A zone's restart gets about 1% of writes refused

**Fixed in the simulator.** The fleet has not been run again, so that this was its cause is an inference.

**Found by** [the run on sixty machines](../fleet-zones.md#each-restart-of-a-zone-refuses-writes), and traced by a developer (a model) on nine simulated nodes.

**How it showed.** Nine nodes in three zones, with round trips of 50 to 100 ms, restarted one zone.

| Besides | Failed requests |
|---|---|
| Nothing | None |
| Each message costs a node 0.5 ms | None, so seals and fences alone don't do it |
| Each message costs 1.2 ms, on a short link | About 160, at the seals and the fences. But reads fail too, and writes end uncertain, unlike the fleet |
| Each node stalls for 150 to 300 ms about every ten seconds, and clients write 330 times a second | 44 puts, refused with the fleet's error, nearly all while the zone is away. No read |

**Cause.** With three replicas a client goes by the better two, so a stall costs nothing. With a zone away, each survivor's stall counts, and the fleet's hosts withheld cores all the time.
The forecast for a store was the slowest reply plus twice the range. [An earlier fix](one-late-store-refuses-writes.md) dropped the range for a client with few writes in progress. But a stall itself piles them up.
Every such forecast that we sampled had no standing queue, and over 32 writes in progress.

**Fix.** Unless a queue stands, the range covers only a delay that a later request has met too (`StepTime`). The last row then fails nothing, nor with stalls of up to 450 ms.

**Test.** `StallsTest.aZonesRestartGetsNoPutOfABusyClientRefused`, which failed 315 of 10,200 puts, and a break in `sim/teeth/late-loops.txt`.

**Cost.** At the start of a real overload, the margin comes one reply later. `CrowdTest` passes unchanged.

**What remains.** A survivor that can't keep up with its requests fails some, since there is no third replica to turn to. `aSurvivorThatIsShortOfCpuFailsNoRead` is expected to fail.

# One late reply gets a lightly loaded client's writes refused

**Found by** a developer (a model), who logged the forecast behind each refusal in [the planned changes](../planned-changes.md) of `lifecycle`.

**How it showed.** A client refused 20 writes in 0.35 s as overloaded, most of them with their whole second left. None of its windows had seen a queue.
[The fleet's zones](../fleet-zones.md#each-restart-of-a-zone-refuses-writes) gave the same error as they restarted.

**Cause.** [The forecast](../too-late.md) for a store was its slowest recent reply plus twice the range. So one store of 370 ms, among others of 30, made 1,058 ms.
With three replicas a client goes by the better two. While one restarts, a hiccup of either survivor is enough.

**Fix.** The range is a margin for a queue that grows. It now counts only if a queue stands, or the client has over half a first burst in progress, and so may be making one (`Window.swing`).

Conditional writes had two more causes. Each of the seven steps after a confirmation was expected to take as long as the last reply, though one stall had held that up.
With no queue standing, a delay now counts only once a request that was sent after it has met it too (`StepTime`). And a reply's time is then a whole round trip, of which three are left.

**Attempt that failed.** Waiting for that second reply in a standing queue too. The forecast then lags, and 116 writes of a crowd ended uncertain or late (`CrowdTest`).

**Tests.** In `LateLoopsTest`, one node is stopped and another stands still for 300 ms: `aSurvivorsHiccupGetsNoPutRefused` and `aSurvivorsHiccupGetsNoIncrementRefused`.

**Cost.** A crowd of light clients has less margin until its windows see the queue, a round or two later. A write that it sends meanwhile may end uncertain where it was refused. `CrowdTest` passes unchanged.

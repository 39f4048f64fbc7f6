# One late reply gets a lightly loaded client's writes refused

**Fixed** for plain writes. **Open** for conditional ones.

**Found by** a developer (a model), who logged the forecast behind each refusal in [the planned changes](../planned-changes.md) of `lifecycle`.

**How it showed.** A client refused 20 writes in 0.35 s as overloaded, most of them with their whole second left. None of its windows had seen a queue.
[The fleet's zones](../fleet-zones.md#each-restart-of-a-zone-refuses-writes) gave the same error as they restarted.

**Cause.** [The forecast](../too-late.md) for a store was its slowest recent reply plus twice the range. So one store of 370 ms, among others of 30, made 1,058 ms.
With three replicas a client goes by the better two. While one restarts, a hiccup of either survivor is enough.

**Fix.** The range is a margin for a queue that grows. It now counts only if a queue stands, or the client has over half a first burst in progress, and so may be making one (`Window.swing`).

**Tests.** In `LateLoopsTest`, one node is stopped and another stands still for 300 ms: `aSurvivorsHiccupGetsNoPutRefused`.
`aSurvivorsHiccupGetsNoIncrementRefused` is expected to fail. A conditional write has seven steps left when it is confirmed, and each is expected to take as long as the last reply.

**Cost.** A crowd of light clients has less margin until its windows see the queue, a round or two later. A write that it sends meanwhile may end uncertain where it was refused. `CrowdTest` passes unchanged.

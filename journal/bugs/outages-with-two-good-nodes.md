# Keys wait for one node, although the other two run on sound disks

**Found by** independent testers (models) of the core and of membership. **These three are open.** No answer is wrong, and the keys are served once the node is back or removed. In the first, a removal also [needs `accept-loss`](snapshot-beside-a-lost-disk.md).
`KnownOutagesTest` has each as an expected failure.

In each, the two nodes that run see just what they would see in a second history, with one old disk, in which serving gives a wrong answer. One old disk is within the promises, so they must wait.

| What happened | What they can't tell it from |
|---|---|
| **A restart before the seal.** A dies, and B crashes and restarts in the 3 to 6 s before it has sealed with C | A and B acknowledged a write that C missed, and B's disk was put back to a copy from before it. A mark of a clean stop doesn't help, since a copy has it too |
| **A death just before the third's fence.** B and C have sealed out A. B dies before it has answered A's reservation | B is only cut off, and still sealed. If A and C acknowledged a write, C's old disk could restart through B's seal, and those two would read without it |
| **A crash of a survivor along with the witness.** A stops in order, and B and C hold the seal in escrow. B crashes, and the witness restarts before B is back | The witness let B go on with A, they acknowledged a write that C missed, and B's disk was put back |

The fault `away` can draw the third on a cluster of four or more. `SEED=301 faults/all DIR upgrade-2` did, on six nodes: 491 partitions waited, and no answer was wrong.

## Why no rule can serve there

Nodes decide only by their disks, their memory and their messages. So if two histories leave B and C the same in all three, they must act alike in both.

| Step | Nothing is lost | One disk is old |
|---|---|---|
| 1 | All three hold v1 | The same, and B's disk is snapshotted |
| 2 | A dies | A and B acknowledge v2, whose message to C is lost. A dies |
| 3 | B crashes, and starts | B crashes, and starts from the snapshot |

After step 3, B has the same bytes and an empty memory in both, and C has heard the same. A read that returns v1 in the first returns it in the second, where v2 was confirmed and A still holds it.
A pulse or a quicker seal only shortens step 2. To close it, C would have to hear of each write before it is acknowledged, so one dead node would stop all writes.

The witness's case has the same shape. In step 2, C is briefly cut off, A returns, the witness lets B go on with it, and those two acknowledge v2. In step 3, A stops again, B starts from its snapshot, and the witness restarts and so forgets.
C has run throughout, but can't tell a B that was down from one that it could not hear.

That second proof is weaker. It rests on the witness keeping its word only in memory, and on C not judging by how long B was silent. Either change would trust something more: a further node's disk, or the rates of two clocks.
So this wait is the price of the escrow's design, and the first is the price of surviving an old disk at all.

**Checked** by a checker (a model) who did not write it. Under today's rules, serving in any of the three could give a wrong answer. Only the first is the price of the promises, and the other two follow from how seals work.
One step is overstated: if C had to hear of each write, a dead node would stop writes only until the seal. But that is seconds at every death, and each write would wait for the slowest node.

## What has been cured

- [A founder that dies during `init`](founder-dies-during-init.md).
- [A death after the third's fence](death-as-the-third-returns.md), which was nearly all of the second window.
- A survivor that is stopped in order, and not crashed. Before the seal it waits for one. Under an escrow it [waives](../orderly-stop.md#the-design) going on alone, and then needs no witness to come back.
  The first version failed on real processes: the partner heard the new process's pongs before its standing, and dropped the escrow for want of a witness. It now goes by the waiver there too.
  `aPeerThatStopsInOrderTooComesBackWithoutTheWitness` and `andSoDoBoth` show that, and `sim/teeth/outages.txt` has three breaks. It costs such a stop one more sync.

## Weighed, and not built

| Idea | Why not |
|---|---|
| Count a refused connection as silence | It is safe, but leaves a window of up to 1.5 s, since seals are spread out to protect reads. It does nothing after a power cut. Every quick restart of a crashed process would cost a seal, and so open the second window |
| Keep the log's position outside the volume, in memory that a reboot clears | It would tell a crash of the process from a rollback, so the first argument overstates that case. But B has still forgotten its reservations, and so needs a fence that two members can take unsealed, and a proof that two such pairs exclude each other. A machine that is restored with its memory would bring the position back too |
| Save the witness's grants | An old copy of the witness's folder and one of a member's could then lose writes |
| Have C ask the witness to bar B, once B is silent | It is safe, but does nothing if both go at once. If B was only cut off and C then dies, B can no longer take A back |
| Let a majority of several witnesses decide | It would outlast one witness's restart on six nodes or more, but not a power cut, and adds a round of consensus to the most delicate rule |
| Drop escrow | It brings back the outage after [a crash during a rolling restart](../orderly-stop.md) |

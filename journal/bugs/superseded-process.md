# A replaced process thawed, and voted beside its successor

Superseded in part: [disk numbers](../disk-numbers.md) now order a node's processes, and no clock does.

**Found by** independent testers (models) of membership and of suspected losses.

**How it showed.** A frozen node was replaced under its name, and then thawed. Reads were stale, locks were granted twice, acknowledged
`APPEND`s and plain writes were lost, and deleted keys came back after a purge. `status` said healthy throughout.

**Cause.** A fence voids the votes of an earlier life only because a dead process can't follow it. A thawed one adopted its successor's
fence from the next peer that showed it. Peers knew a holder only by its id, so `{old, A}` and `{new, B}` were both quorums.

**Fix.** Before it fences, a process bids for its id with an `Incarnation`: a number and a random life. Each replica saves the highest bid
for each holder, and every `Standing` carries them.

- `Fencing` counts only answers that name its own process. So the fence that it picks is above all that a peer had reserved when it saved the bid,
  and whoever shows that fence or a later one shows the bid too.
- `Replica.learn` looks at the bids first. A process that has fenced and sees a higher bid adopts nothing, closes the replica and ends the node.
  Until then its stamps are those of a dead life, and combine with nothing newer.
- Peers answer a process that has lost, so that it hears. They learn nothing from it, and its answers count as none. That covers seals, purge proofs and rounds.
- Bids of nodes that leave a partition are dropped. So a replica that sees a later fence which doesn't name it starts over, and does not follow.
- The number starts from the wall clock, so that an empty disk usually wins at its first try. A wrong clock costs one more greeting.
- A replaced machine that *starts* again would outbid its successor, and service managers would restart the two in turn. So a node with a folder first asks who
  answers at the address that the map gives it (`SuccessorCheck`), and ends if that is another process.

The old process's Raft seat is a seat of its own, since a seat is named by a random token, and the leader replaces it as after any lost disk. Only a copied
folder gives two processes one seat. That can fork the map, which [costs only time](../wrong-map.md), and one of the two ends.

**A design that was dropped.** Recording the life together with the reserved term is not enough. Two members may reserve the same term at once, and the old process
could follow the other's opening of it before anyone had heard of the successor. The bid must be saved *before* the term is chosen.

**What remains.** A process that no peer with the bid ever talks to is an old copy of a disk. It can form no quorum, unless a second disk is lost
([rival members](../rival-members.md#no-design-cures-the-rest)). One that froze before its first fence, or restarted while it was cut off, may outbid its successor.
So peers first [check which of the two is at the node's address](cut-off-restart-ends-successor.md).

**Tests.** `TwinScenariosTest`, `WrongClusterTest.aReplacedMachineThatStartsAgainLeavesItsSuccessorAlone`, the seeds' fault "frozen node replaced",
`faults run --faults twin`, and `sim/teeth/identity.txt`.

**Cost.** 73 bytes in each message between replicas, and 61 in each partition's saved state (data format 4). A start saves each partition's state once more,
here and at its peers, and waits up to 0.7 s if its own address doesn't answer it.

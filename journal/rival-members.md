# Two sets of members for one partition

[wrong-map.md](wrong-map.md) keeps a partition's members in one chain of tenures, as long as disks remember it. This entry is about
what happens when they don't. The rules are in `Rivals`, and the histories in `RivalMembersScenariosTest`. Each was written first, and failed.

## After `accept-loss`

Membership seed 6592314 at bf9a1a7 wiped every record of a partition's members. False maps left two sets of empty replicas, and one
`accept-loss` let both become whole. Each asked only its own members whether anyone remembered a tenure, and each took its epoch, 8, for
`since`. Neither superseded the other, so the map swung between them for ever.

The tie was the least of it. Scripting the seed showed two worse histories, which no seed had reached:

- A wrong map names three empty nodes, and `status` advises `accept-loss`. They take the partition under a high epoch, and so supersede the
  real members, which then drop three intact copies.
- Members that handed over long ago come back, one as an old copy and two empty. `accept-loss` lets them serve beside the present ones.

| Design | Verdict |
|---|---|
| A total order on tenures, alone | It ends the swinging, but both sets take writes until they meet, and the loser's are dropped. It cures neither history above |
| Ratify only the members that the map names | Two forks name two sets |
| The command checks all nodes, and then sends the acceptance | An acceptance stays in memory, and the map can change under it. The check must be where the acceptance is used |
| **A replica canvasses the cluster before it acts on an acceptance** | Built, with the total order for what is left |

A replica that knows a tenure needs answers from all nodes but one, none with a later tenure: a set that serves has two nodes that would
object. One that has only a map's word founds a tenure, and needs every node. None may hold the partition, and those that remember nothing must
have its members in their maps. It then takes a `since` above all that former members remember.

Two founders can't both succeed. Each keeps its map and tenure from its question until it founds, since any change voids the answers. The one that
is answered later therefore hears of the other's map, or of its tenure. A replica with only a map's word now never becomes whole, which is an invariant.

What is left is a cluster whose halves don't list each other, as after `node remove` on both sides of a split. Those are two clusters. If they
meet, the order in `Tenure.supersedes` picks one.

**The price.** `accept-loss` waits while two nodes anywhere are silent, or one if all three disks forgot the members. `status` names them, and
`node remove` ends the wait. Each waiting partition asks every node once a ping interval.

## The stale read without an operator

C hands over to D, by the pledges of B, C and D. A was cut off, and a forked map told it that the move was aborted. Then C is wiped and B is put back
to before the move. B and C catch up from A, and the three serve their old copy while D is out of reach. This had been admitted by reasoning, and it reproduced
at once.

**Cured if any of the three has a map that shows the handover.** That is the likely case, since an emptied node gets its map from its seeds. A replica
whose map is past its tenure and names a stranger now neither catches up, nor serves a catch-up, nor disputes the map, until one of these holds:

- A stranger has answered, and at most one of the map's members is silent. Every stranger pledged, so it would know.
- Two of its own members are whole and unpledged. One of any two pledged to the handover, and only a restart forgets that.

My first rule was the one that disputes used, "two of the map's three members". A and B are two of them, and both are wrong. The cost falls on wrong maps
alone: if one names a dead node, and two members have restarted, the partition waits until that node is removed.

### No design cures the rest

Take a cluster of A, B and C, and a client K.

| | History 1 | History 2 |
|---|---|---|
| Until time t | All is well. B's disk and C's control folder are copied | The same |
| Then | A and K are cut off. B and C are switched off | A and K are cut off. D and E join, A is given up for D, and C is drained to E. Each step ends with `status` healthy. Another client overwrites a key |
| At time u | C's data is wiped. B and C start | C's data is wiped, and the copies are put back. B and C start |
| After u | A, B, C and K reach each other | The same, and nobody else reaches them |

Each history has one bad disk among the partition's members at a time: C's in the first, B's in the second. In both, A, B, C and K have the same disks,
clocks and messages from u on, and A and K have the same throughout. None of them has heard of D or E. So they act alike, whatever the protocol.
In history 1 they are the whole cluster and the faults have stopped, so they must answer K's read, with the value from time t. In history 2 that answer is stale.

Leases don't help, since A was silent for just as long in both. A way out must give up something in history 1: an operator for every wiped disk beside a restart,
or a counter outside the disks that can't be put back. So the limit is stated in the manual instead. It needs a node that was given up and still runs, or else a
second disk lost before `status` is healthy: a leaver keeps its copy, and so counts, until all three members know of the handover.

Since 0.5.0 the store takes the first way out: [a wiped disk beside a restart needs an operator](bugs/snapshot-beside-a-lost-disk.md). Former members now revive only if C too is put back to a snapshot, which equals a power cut of B and C.

The argument needs B's disk to be the same in both histories, which holds only for a snapshot of its volume. [Copied files are now told apart](bugs/old-copy-unnoticed.md).

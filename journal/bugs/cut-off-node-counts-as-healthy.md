# A node that its peers could not reach counted as a whole voter

**Found by** an independent tester (a model) of membership.

**How it showed.** A firewall rule cut one node from its two peers, but not from the operator. `status` was healthy, and `safe-to-stop` and `drain` passed one of the peers. After that stop, 200 of 200 reads were refused.

**Cause.** Every verdict took each node's word about itself. A replica learns that it is sealed out only from its peers.

**Fix.** Each report carries a `Contact`: the peers that have been silent for as long as a seal waits, and by partition, the member that is left out.

- A member that another leaves out is neither whole nor voting.
- Health needs every link between members, both ways. Exclusion alone would miss one broken link.
- A stop needs the link between the two that stay, so the cut-off node itself may be stopped.
- The leader hears of exclusions too. It begins no move, and gives up no silent node, on the strength of a member that is left out.

`/ready` and a leaver's drop still go by each replica's own word. A cut-off node's `/ready` was already 503. Every write that a leaver acknowledged is on the newcomer and one other member, whoever is cut off later.

**Tests.** Four scenarios in `HealthScenariosTest`, from `aNodeThatItsPeersCannotReachIsNotWhole` on.

**Cost.** Reports list a silent node's partitions. A cut goes unseen for three seconds: a shorter time would call a busy cluster unhealthy.

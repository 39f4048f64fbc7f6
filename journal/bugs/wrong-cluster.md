# A node took one word for which cluster it is in

What remained here is now settled by [the cluster's name](../cluster-name.md), if it has one.

**Found by** independent testers (models) of membership and of suspected wrong answers, and by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A node with another cluster's folder served that cluster's data | A seed under another spelling led to the node itself, and one agreeing answer was proof | `FolderCheck` ignores the node's own answer, counts each other node once, and weighs those for against those against |
| The same with the seeds down | A folder from another address asked the members in its own map to take it in | It first needs more seeds for it than against it |
| A new disk joined the cluster of one stale seed, and so did nodes that waited for `init` | It greeted one seed at random, and took the first charter | `ClusterSearch` first applies the clients' rule (`SeedPoll`), and greets only that cluster's seeds. If no other cluster answers, two seeds are enough, or one whose map lists the node's name and address |
| Two `init`s at once made two clusters | Their charters differed with the order of the seeds, and each node took the first | The node with the least name gets the charter first, and the rest only once it has confirmed |
| A node that had moved could end during a slow election | Its count of refusals never fell | The count starts again after a pause in them |
| A node that died just after `init` had ended left the other two serving nothing | `init` ended before the first fence, which needs all three | It waits until every node has caught up (`FirstCatchUp`) |

**An attempt that failed.** With the clients' rule alone, a seed of the simulator never converged: two members were outnumbered by seeds that were all waiting to join.

**What remains.** Two stale seeds in one other cluster can still take in a node whose own cluster is not created yet. A node that is given only one other seed has only that seed's word. Two `init`s that name different nodes, and not the same least one, are two orders
to make two clusters, and a node that both name joins one. If a founder dies before it has met the other two, `init` fails, and
[they go on without it](founder-dies-during-init.md).

**Tests.** `WrongClusterTest`, `FoundingTest.aNodeMayDieAsSoonAsInitHasEnded`.

**Cost.** An empty node fetches the map from each seed, and waits up to a second for silent ones. A new node waits, and logs why, if only one of several seeds is in a cluster
and that lists too few of the rest. A node at a new address needs a seed that answers.

## Stale seeds beside a silent cluster

Two stale seeds took a new node into another cluster of the same name while its own was silent, or outvoted its one good seed. That was first judged incurable. A checker (a model) saw that the node can wait.

**Fix.** A cluster that doesn't list the node must account for every seed (`ClusterSearch.objectionTo`). A seed is accounted for if it is in that cluster, has an address that its map lists, is in a cluster of another name, or says that it is in none yet.
So a dead member keeps no newcomer out, and nor do seeds that wait to join.

**Tests.** `twoStaleSeedsOfANewNodeWhoseClusterIsSilent`, and the two after it.

**Cost.** A new node waits, and logs which seed it waits for, if a seed has never been started, or is dead and not written as it advertised itself. Starting that seed, or taking it out of the new node's `seeds`, ends the wait.

**What no store can cure.** If none of its seeds is in its own cluster, the node has just the settings and answers of one that is meant for the other.

**Checked** by a checker (a model) who did not write it. That is sound. It also holds if its own seeds are silent, and the other cluster lists their addresses.

The checker also found a gap. A listed address was accounted for even if the node's own cluster answered there, as when a dead or removed member's address is used again.
Objecting to such a seed was tried first, and was not enough: `SeedPoll.isBeyondDoubt` settled before its answer had come.

**The second fix.** The map's word counts only for a seed that stays silent, and a node that the cluster doesn't list gives every seed its second to answer.
`norIfItsOwnSeedHasTheAddressOfADeadMemberOfTheOther` failed before, both with a prompt answer and with a late one.

**Its cost.** A new node joins a second later if a seed hangs. It waits, and logs why, if another cluster of its name has taken over the address of a dead seed. Its answers are then the same as in the bug, with the clusters' parts swapped.

The simulator's operator now restarts a new node without a seed that is gone and unlisted, as the log advises. Seed 108 with `--membership` waited for that for ever, after every control folder had been put back to a map without that seed.
That seed's node D seemed never to listen. It did, but the fault "removal of a live node" had cut its control lane, and that cut outlasts the faults.

## A good seed that has just lost its folder

**Found by** an independent tester (a model), three times on real processes. A new node had stale seeds in another cluster of its name. Its one good seed started on an empty disk meanwhile, and the node joined the other cluster.

**Cause.** A seed that says that it is in no cluster is accounted for. A member on a new disk says so until it has found its own.

**Fix.** A node that is in no cluster says which one its own seeds lead to, and is accounted for only if that is the same one. Never accounting for it would keep out new nodes that are each other's seeds.

**A first version** went by the seeds that gave a map. An independent tester (a model) showed that it kept out a new node and one that knew only it, and still believed a wiped seed that had a stale seed too.
So a node also passes on where its empty seeds lead, and leads nowhere while a silent seed could be in another cluster.

**Tests.** `norIfItsOwnSeedHasJustLostItsFolder`, and the three after it.

**Cost.** A new node waits, and logs why, while one of its seeds is an empty node that has reached no cluster, or is an empty node of 0.4.0.
So it also waits for a new seed that itself waits for one that never started, as a second tester showed.
That tester still led a node astray, with two members wiped, the third paused, and a stale seed at one of the wiped. No seed that answered was then in its own cluster, which is the limit above.

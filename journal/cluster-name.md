# A cluster's name

## The problem

An empty node knew its cluster only by polling its seeds. Two seeds whose addresses had passed to another cluster took it in while its own was silent or not yet created,
and it then served that cluster's data. It saw exactly what a node sees whose other seeds wait to join, so [no rule about seeds](bugs/wrong-cluster.md) could help.

## The rule

The settings say which cluster is meant, and the map holds the name. One function, `ClusterName.allows`, is applied by the node as it polls and takes a charter, and by the seed that hears its `Hello`.
A folder whose cluster has another name is refused without asking anyone. One whose name agrees no longer heeds seeds of other clusters, which ends [that lock-out](bugs/stale-seeds-lock-out-a-member.md).

| Question | Choice | Why |
|---|---|---|
| Who names an existing cluster? | Most of its nodes, by their settings | A name is for good. If the first node decided, one typing error would lock all the others out at their next start |
| May a named, empty node join a cluster without a name? | Only if that lists it already | Otherwise any old cluster could still take it in. Without the exception, two wiped nodes of three could never name theirs |
| Is one seed with the right name enough? | No, the poll stays | Copies of an example config will share a name, and must be no worse off than before |
| Should the transport's handshake carry it? | No | That already checks the cluster's id, which every node with a folder has. An empty node's first word that has any effect is its `Hello` |
| What is loopback? | `localhost` or a literal address | A look-up would make a config mean different things on different machines |

## A wrong guess

The plan was to delete `ClusterSearch` and most of `SeedPoll` and `FolderCheck`, some 350 lines. None could go. Clients have no name, clusters on loopback need none, and a cluster from an earlier release
must take empty nodes as before until it has one. They can go once a name is required everywhere.

## What no store can cure

Two clusters with one name, or with none, look alike to a node that has nothing but its settings. Certificates from different authorities also keep them apart.

**Tests.** `ClusterNameTest`, which has the two histories that were expected to fail in `WrongClusterTest`, and `sim/teeth/successors.txt`.

# What an accepted loss covers, and how losses are ordered

## The problems

1. **An order named nodes, for every partition.** A replica kept it until it was whole. If a named node lost its next disk meanwhile, that was given up too, with no word from the operator. A reviewer (a model) showed it in the simulator.
2. **Wall clocks ordered losses.** With all three disks lost twice and the clocks set back in between, a disk from between the two counted as the newer.
3. **Only a partition's state showed that a copy had missed no loss.** [Damage](bugs/old-loss-sets-damaged-disk-aside.md) that took the state set a sound copy aside.
4. [A node that joined](bugs/accept-loss-before-newcomers.md) just after the command never heard of it, and a copy that was discarded during a rebuild was set aside again.

## Naming a disk

| Option | Verdict |
|---|---|
| By its disk number | The number is in the control folder. It stays when one shard's folder is emptied, damaged or put back |
| By its store's id | It stays through damage and rollbacks |
| The named replica saves a flag | A snapshot could bring the flag back |
| **By its process** | Built. A disk changes only at a start |

The named replica says in its standings that it was named. I thought that enough, but `aNodeThatMissesTheOrderIsNamed` rightly expects the others to go on when one node misses the order. So each also notes the processes that were waiting beside it.

A removed node has no later disk. That part of an order travels with the standings, along with the nodes whose copies must be used, and so reaches a newcomer.

My first scenario for the first problem kept passing B after A's second loss. B had by then pulled A's named disk to its end, and so rightly needed nothing more.

## Ordering losses

| Option | Verdict |
|---|---|
| One more than the last that a member knows | Wrong if all three disks are gone. Kept as a lower bound |
| The map's version, or its highest disk number | Neither changes when only shard folders are lost |
| Void the eras from before a loss, and leap over nothing | Exact, but eras could then fall, which purging relies on them never to do. Not built |
| **The map counts accepted losses** | Built. The command has the leader raise the count, and the order carries it |

A replica that hears the order after a peer has recorded the loss goes one higher. So the marks of two orders are 65,536 apart. Otherwise replicas that go on under one order give their loss one mark. So a copy that is discarded after the order can't miss it.

The command first asked for one more than the count that it saw. In two runs of five, the nodes had restarted before saving their copies of the map, and two losses got one number. It now waits for a map that shows its own random token.

Eras and the ceiling on counters used to leap by the time of day, in case they had gone with the disks. They now leap by the count: 2^22 eras, or eight years' worth, and 2^38 counters for each of the first 400 losses.
A partition that outran a leap was at risk if it then lost all three disks, and one of them turned up. That is [now cured](bugs/eras-outrun-the-leap.md).

## Surviving damage

Both manifests list the last loss that each partition's items have not missed. They do so as one bitmap for each mark, since a manifest can grow by only a few KiB on a full disk.

## Cost

- `accept-loss` needs the map's leader, and takes about half a second longer.
- If a named node restarts before the partition has two good disks again, `status` can ask for the command again.
- If all three members were removed, nobody could pass the order to a node that joined later. [Any node now does](bugs/later-node-misses-the-order.md).

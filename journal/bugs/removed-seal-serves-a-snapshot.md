# A snapshot restarted through the seal of a removed node

**Fixed.** `RemovedSealScenariosTest` read an old value in 5 seeds of 5, and now in none. `sim/teeth/removals.txt` has a break for each part of the cure.

C is away, and A and B are sealed. A is snapshotted. B is cut off and removed, C returns, and A and C acknowledge a write in a term that B never reserved.
A is put back, gets a lease from B, and restarts through B's seal. Those two then read without the write. It took two faults, and had to be over within B's lease.

## The cure

1. A process restarts through a seal only once it has a lease that was granted wholly after its start. Grants never pass to a node with an older map, so most nodes then had no newer one.
2. The leader bars a silent node before it removes it. No replica takes a fence on a barred node's word.
3. It removes the node once those that may not know of the bar, with one more, are no majority.

**Why it is safe.** The write comes after the removal, and the snapshot starts after the write. If its map has the bar, it does not count B. If not, only B, the unaware nodes and itself can confirm that map, and they are no majority.
No other fence can do without the third member, which has reserved the later term.

**A tester (a model) got round the first version** on five real nodes. A bystander saved the bar and missed the removal. With B and the snapshot it elected a leader, which lifted the bar because B answered.
So a bar is lifted only while every node that shares a partition with the barred one answers, and a rebuild of the map keeps any node's bar.

Where B and one snapshot could be a majority by themselves, as on three nodes, the node is removed at once, and the guarantees say what that allows.
A node whose control folder has the bar counts as knowing of it, even with no room for the spare map. Otherwise a full cluster could remove nobody.

## Options that lost

| Option | Why not |
|---|---|
| Remove the node 135 s after the bar, when it has no lease | That was the first design. It asks the wrong node for a fresh lease, and adds 135 s to each such outage |
| No vote at all until a lease from after the start | Built first, and simpler to argue. But every restart then waits for a tally, which takes seconds on many nodes, and `LeaseTest` rightly failed |
| Only the fresh lease | Two of five nodes that are cut off together are a majority with the snapshot |
| Remove at once, and let replicas wait until it is known | Moves would stall in their last step, and `status` would need a new kind of wait |

**Costs.** A removal takes about a second longer. Removing one of two dead nodes among five needs `--force`. A sealed pair that is cut off in a minority can no longer restart within its last two minutes.
Three of `OrderlyStopScenariosTest`'s scenarios relied on that, with two of four nodes down. Their dead witness now grants leases, and an expected failure keeps the old case. Only the first option above would serve it.

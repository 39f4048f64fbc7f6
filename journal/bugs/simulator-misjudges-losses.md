# The simulator misjudged four runs with lost disks

**Found by** the sweeps before 0.4.0. Each seed replays at 013aebe0. In all four the nodes did right, and each passes there with its fix alone.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 510052155, `--membership` | Not linearizable: `cold7` was absent | Only A and B had the value, and both were wiped. C had been rebuilding, and never got it. B and C were restarting on a newer release at the moment when the simulator chose which keys to excuse. A stopped node lists no partition as behind, so both counted as whole | A stopped node is not whole |
| 510039447, `--membership` | `accept-loss` "brought back" `cold17` | Nobody had deleted it. The good disk had purged while it was catching up, and had yet to fetch that key. It said so (`completeUpTo`), and the damaged disk rightly kept an acknowledged write. `Remains` took every key under the floor that a good disk lacked for deleted | A good disk vouches only as far as it is complete. Such a key must now stay |
| 510039846, `--membership`, and 530010595, with both options | A partition waited for the operator for ever | A node left its partner a [proxy](../proxy-vote.md), which marks its disk as a restart would. The third was let back in before the process ended, and the partner's disk was then lost. `Mishaps` saw a restart under a fence of all three, so the simulated operator withheld the command | A farewell begins a restart. No loss is excused here |

The wrong guess for 530010595 was that the simulator had not seen the fence. It had.

**Tests.** `AftermathScenariosTest` has a scenario for each seed. All four failed as their seeds did.

**Cost.** None to the product.

## What they show about the product

- Above `completeUpTo`, nothing tells a key that the good disk has yet to fetch from one that it has purged. The sift keeps both. So after an accepted loss, an old disk can bring a deleted key back beside such a good disk. A first draft of the scenario did that.
- In 530010595 the third had caught up in a later term, and then lost power. So its disk had every write, but only a replica that is whole settles the doubt. A standing that showed the term of its last catch-up would spare the operator that command.

# Clusters below the oldest version

**Verdict.** Links need version 4, but a folder or a cluster of any lower version still runs, and one `upgrade finish` takes it to 5.
The commit "Drop the links to releases before 0.5.0" took 422 lines out of the product, and 581 with its tests. No speed was measured.

## The problem

`ClusterVersion.OLDEST` meant two things: the oldest link, and the oldest folder. Raising it alone would refuse every folder from before 0.5.0, and a cluster of 0.5.0 that never finished its upgrade.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse such a folder, and name 0.5.0 | The data of every release must open |
| Count it as version 4, and save that | The node would then raise the map, as after a fork. So one node that is started too early ends every node of 0.4.0 |
| Wait without serving until all have pledged | It needs a new state of a node, and a roll from version 3 would stall at its first zone |
| **Run at the map's version, over links of version 4** | Chosen. A node of 0.4.0 only seems down, as behind a partition |

## What could not go

- `Proof` still holds back records below version 4. A proof can reach a node of 0.4.0 through one of 0.5.0, and that would purge the tombstones too.
- The disguise of `AllOrNothing` was expected to go. But 0.5.0 sends and reads only that, so it stays for links of version 4. Version 5 has a type for it.
- Collections and the feed still wait for versions 2 and 3. Nodes of 0.5.0 refuse them until then, and a client should get one answer from all.

## Checked

`ReleasedDataTest` opens every released folder and backup. `TypesUpgradeTest` rolls a simulated cluster at version 1.
Three real nodes of 0.5.0 at version 3 were rolled forward, one back and forward again, and finished, without load. After each step all 200 keys were read through each node, and a counter was right.

`RollingUpgradeIT` from 0.5.0 failed twice on four cores of a busy machine: once before this change, beside builds on the same cores, and once after it, at a load average of up to 87 on 32 cores.
Both runs reached version 5. The second failed 25 of 275,637 requests, and more of the older clients', and gave no wrong answer. The logged failures were missed deadlines and refusals for overload. It was not run on an idle machine.

# A cluster starts closed after a loss

**Verdict.** A primary that goes on from forced copies, or from an accepted loss in every partition, refuses writes until `standby open`. The commands and `status` print that step. Nodes no longer guess whether they may have missed a switch, and the production code is about 100 lines shorter.

**Problem.** Folders were copied, a standby was set up and promoted, and the copies were adopted by force. The same compare-and-set then succeeded on both clusters. Those copies are, byte for byte, those of a cluster that never had a standby, so no rule that reads the disks can tell them apart.

| Part | What it does |
|---|---|
| `WriteGate.afterLoss` | Closes any primary, by the lowest gate above its own |
| `Loss.gate` | The order of a loss carries the highest gate of any copy. It closes that unless two whole replicas of another partition show theirs. An order from release 0.5.0 carries none, and always closes |
| `Mirror` | One that slept through a loss at its standby does not undo the opening that followed |
| Deleted | The `role` file and `HeldRole`, the wait for it before a first change of role, the gate `MIRRORED`, and recognising a mirror by its hold's name |

## Cost

- **One more command,** which took 1.9 s on three busy nodes, most of it the start of a JVM. Reads are served meanwhile. Ordinary requests do no more work.
- With three nodes every accepted loss covers every partition, also one that `status` says loses nothing. So a power cut that kills one disk now needs two commands.
- `standby open` needs two nodes of every partition. If one `accept-loss` leaves other partitions waiting, those that it covered stay closed until the rest are served.
- A standby that loses every disk while no mirror runs no longer remembers its role. It is closed and empty, and needs `standby mark`.
- `standby open` no longer needs cluster version 3, or an older cluster could have been opened only by finishing its upgrade.

## What lost

[Three earlier rounds](bugs/loss-takes-the-role.md) each left one more trace of a role on the disks, to spare clusters without a standby this command. Each left a history that had no trace. A setting that says "this cluster has a standby" would be an option that is wrong until someone remembers it, and was not built.

## Tests

`forcedCopiesFromBeforeTheFirstMirrorOpenNoSecondPrimary` and `aFirstRoleOutlastsEveryDiskThatKnewOfIt`, in `RoleChangeScenariosTest`, were expected to fail, and are now plain tests. The breaks named `R16 losses` put the old rules back.

The simulator's operator now opens a cluster when the order closes it, and scenarios wait for that before they write. Its first version waited for the opening before a second `accept-loss`, which the opening was waiting for. One seed in 1,200 showed that.

The change moved the timing of every seed, and two then met outages that involve no loss or gate. In seed 2 of `StandbySeedsTest`'s moves, two nodes restart beside a copy that missed their purge. The guarantees say that this waits for `accept-loss`, which that test never gives. Ending any run that was stuck so was tried (ab7621c9) and undone: a reviewer (a model) showed that it excused every timeout and skipped the last checks. That one seed is now an expected failure, and no other is excused. A later change of timing made it pass. So `MissedPurgeScenariosTest` now scripts that outage, and the seed runs with the others: the two must restart after they have reserved the third's term, and before it opens.
Those runs now [accept the loss and play on](bugs/simulator-misjudges-a-transaction-and-two-waits.md).
In the other, a wiped node and a restarted one wait for an operator while the third holds a seal in escrow. That is [the cost of the escrow's fix](bugs/escrow-taken-for-a-plain-seal.md).

On real processes, with copies from before the first mirror, 200 `SET NX` went to each cluster. The new primary took all, and the forced copies none, also after a restart. After `standby open` they took all.

# Two switches at once could leave two primaries

**Found by** a model that read the code, and then shown in the simulator.

**How it showed.** Two switches claimed the source. The one with the higher term stalled, and the other finished. The first then closed the old source, which was a standby by now, timed out, and opened it. Both clusters took writes.

**Cause.** A replica keeps the highest gate that it hears of, and said nothing of the one that it replaced. So a command could not know what its closing had overwritten.

**Fix.** Where two gates meet, the one that wins keeps the last generation in which either was a standby's (`WriteGate.orLater`). `Roles.undoClosing` opens a cluster again only if that is older than its own claim.
A switch opens the new primary only after two replicas of every partition have shown its demotion, and any two replicas that take a later closing include one of those. `mark` undoes its closing by the same rule.

**Options that were dropped,** on paper.

| Option | Why not |
|---|---|
| Fail a claim that is outbid | Here neither is: the lower claim ends before the higher begins |
| Look at the other cluster before opening | The other switch may open it just after the look. And a switch that loses the other region must still give the source its writes back |
| A standby's replica refuses to be closed | The third replica may not know yet, takes the closing, and spreads it |

**Tests.** `aSwitchThatAnotherHasOvertakenDoesNotOpenTheOldPrimary` and `anOvertakenSwitchNeedsNoWordFromTheNewPrimary`, in `RoleChangeScenariosTest`.

**Cost.** The overtaken switch leaves the old source closed, and it needs `rejoin`. The cure needs the command and the source's nodes at this release.

A command that stalled just before it opened a cluster [could still do so](stalled-command-opens-a-second-primary.md).

# A stalled command opened a second primary

**Found by** a model that read the code, and then shown in the simulator. The second way was found while mending the first.

**How it showed.** Both clusters took writes, in two ways.

1. Several runs of one switch claimed the standby. The lowest claim opened it, and a switch back made it a standby again. Then a stalled run's opening arrived.
2. `standby open` claimed a closed source, and stalled. The switch that had closed it woke, and finished. Then the opening arrived.

**Cause.** In the first, a change of role hides higher claims of the generation before, and later commands could stay below those. In the second, a claim does not stop the holder of a lower one.

**Fix.** The first claim of a generation leaps by 2^44, and each claim adds at most 2^28. So a stalled gate loses to the next change but one, unless 32,768 claims were made during one command.
`open` now closes the cluster under its own claim, and opens it by the rule of [a switch that gives up](overlapping-switches-leave-two-primaries.md). A repeated `promote` or `switch` spreads the primary's gate that it finds, and makes no new one.

**Dropped,** on paper: to keep the highest term ever heard in each gate. That is exact, but changes a saved format and needs a cluster version.

**Tests.** `commandsThatStallThroughASwitchAndBackOpenNoSecondPrimary` and `aSwitchThatWakesWhileItsSourceIsBeingOpenedLeavesOnePrimary`, in `RoleChangeScenariosTest`.

**Cost.** A cluster can change its role over 170,000 times. `open` takes one more step, and refuses writes for that moment on a primary that an interrupted command had claimed. The cure is in the commands, so all must be of this release.

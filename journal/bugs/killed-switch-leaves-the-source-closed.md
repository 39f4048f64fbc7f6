# A killed switch left its source closed

**Found by** the standby's author (a model), who gave it as a limit.

**Cause.** Only the command knew that the closing was meant to be brief.

**Fix.** The closed gate holds the switch's timeout, in the place where a standby's has its source. A mirror that sees it last a quarter longer opens the source as `standby open` does, which is [safe beside a switch that has only stalled](stalled-command-opens-a-second-primary.md).

**Dropped,** on paper: nodes that open by themselves. A replica that missed the demotion would open, and spread that.

**Tests.** `theSourceOfASwitchThatWasKilledTakesWritesAgain` and `aMirrorOpensNoSourceThatAnOperatorHadClosed`, in `RoleChangeScenariosTest`.

**Cost.** The mirror needs an admin's rights at the source for it.

**What remains.** A switch that is killed between the demotion and the opening leaves two standbys, until it is run again. `aSwitchThatIsKilledAfterTheDemotionLeavesAPrimary` is expected to fail.

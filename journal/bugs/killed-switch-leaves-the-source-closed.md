# A killed switch left its source closed

**Found by** the standby's author (a model), who gave it as a limit.

**Cause.** Only the command knew that the closing was meant to be brief.

**Tried, and taken out.** The closed gate held the switch's timeout, and a mirror that saw it last a quarter longer opened the source. That [made two primaries](mirror-opens-a-source-after-a-promotion.md).

**Dropped,** on paper: nodes that open by themselves. A replica that missed the demotion would open, and spread that.

**No safe cure.** Whoever opens the source without the operator must do so when the switch was merely killed. The same messages reach it if the operator saw the source closed, and promoted the standby just after its last look.
Likewise for two standbys: the operator may promote the old one just after the last look at it. Only a `promote` that needs both clusters could be ordered with the opening, and it exists for when one is lost.

**So it stays.** Run the switch again, or `standby open`. `RoleChangeScenariosTest.theSourceOfASwitchThatWasKilledTakesWritesAgain` is expected to fail.
A switch that is killed between the demotion and the opening leaves two standbys, until it is run again. `aSwitchThatIsKilledAfterTheDemotionLeavesAPrimary` is expected to fail.

**Checked** by a checker (a model) who did not write it. It is sound while `promote` must always succeed, and the opener only looks at the standby. But the two can be ordered at the standby alone.
The opener could first raise a mark there, which fails after a promotion. A `promote` that finds the mark would say that the source may be open, and need `--force`.

That now orders [a switch that gives up](switch-misses-a-promotion.md#one-that-stalled-after-its-last-look). It was dropped for a killed one, on paper, since an order is not enough there.
The operator knows that the switch is dead, sees the source closed, and promotes. If a mirror has opened the source in between, and removed its mark, both take writes though no command ran beside the promotion.
If the mark stayed, every later promotion would need `--force`, and that would mean nothing. With two standbys, a mirror that opened one would likewise race the operator's promotion of the other.

**Checked** by an independent tester (a model) who did not write it. The race is real. But the mark need not burden every later promotion: it could last only until the switch is run again, or the source is opened. That was not tried.

# A lost primary took writes again when it returned

**Found by** the standby's author (a model), who left it to the runbook.

**Cause.** `promote` can't reach the old primary, and the mirror, which knows both clusters, exited at once.

**Fix.** A mirror that finds its standby promoted and its source silent stays, and keeps sending the source a closed gate (`SourceRole`). It stops if the standby is closed again.
The gate is the lowest above the last that it saw, so it can undo no operator's command. A [second, higher gate](primary-lost-in-a-switch-returns-open.md) follows once the source has answered.

**Dropped.** To close a source that answers too: a promotion is then usually a drill. A lease from the standby: the loss of the standby's region would stop the primary.

**Tests.** `aMirrorClosesALostSourceThatReturns` and `aMirrorSparesALostSourceOnceThePromotionIsTakenBack`, in `RoleChangeScenariosTest`.

**Cost.** Such a mirror exits only when the source is back. A drill with the link cut closes the real primary, unless it is ended first. It needs an admin's rights at the source.

**What remains.** The old primary takes writes until a message reaches it. Before that it can't tell a promoted standby from a dead one.

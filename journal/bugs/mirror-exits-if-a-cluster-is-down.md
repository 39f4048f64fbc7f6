# A mirror that was started while a cluster was down exited

**Found by** the last step of the `standby` fault test.

**Cause.** It connected as the short commands do, which give up after 10 s.

**Fix.** It waits for silent seeds, and says so every 10 s. A seed that turns it away, one in the wrong cluster, or a name that can't be looked up still ends it.

**Test.** `StandbyIT.aMirrorWaitsForAClusterThatIsDownWhenItStarts`.

**Cost.** A mistyped port looks like a cluster that is down, so it gets the notice and no exit.

## Two gaps in that

**Found by** an independent tester (a model) of the standby, on real processes.

**How it showed.** A mirror was restarted while its source was lost, and the standby was then promoted. When the source returned, the mirror exited and left it open.
And a mirror whose seeds were aliases exited while only one of them was up.

**Cause.** A mirror closed only a source whose gate it had seen, and did not look at its standby until the source's seeds had answered. It also took "too few seeds answer" for a final objection.

**Fix.** It looks at the standby before it waits for the source. If that followed the source then and is a primary now, a source that kept it waiting for 5 s is lost.
One that has never seen the source's gate looks first, and closes it unless it is a standby or the promotion was taken back. It also waits while too few seeds answer.

**Tests.** `RoleChangeScenariosTest.soDoesOneThatStartedWhileOnlyOneNodeOfTheSourceWasLeft` and the one after it. `SeedPollTest` checks only that the doubt is told apart.

**Cost.** Such a mirror needs a few more round trips to close the source. One that starts after the promotion still closes nothing, since a primary's gate names no source.

**That fix closed too much.** An independent tester (a model) of it put a standby back to before it was one, while a mirror waited for the source. The mirror took the first role for a promotion, and closed the source.
It now demands a later generation. `RoleChangeScenariosTest.norForAStandbyThatWasPutBackToBeforeItWasOne` shows it.

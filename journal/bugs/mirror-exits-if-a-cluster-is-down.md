# A mirror that was started while a cluster was down exited

**Found by** the last step of the `standby` fault test.

**Cause.** It connected as the short commands do, which give up after 10 s.

**Fix.** It waits for silent seeds, and says so every 10 s. A seed that turns it away, one in the wrong cluster, or a name that can't be looked up still ends it.

**Test.** `StandbyIT.aMirrorWaitsForAClusterThatIsDownWhenItStarts`.

**Cost.** A mistyped port looks like a cluster that is down, so it gets the notice and no exit.

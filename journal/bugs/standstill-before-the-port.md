# A starting node refused writes for a standstill from before its port opened

**Verdict.** One way to this refusal is closed. That it was the way taken is likely, but not shown.

**How it showed.** `RollingUpgradeIT` had four `SET`s refused with "this server stood still while the command waited". They took 0.2 s, and ended 0.3 s before a restarted node logged its first line. No answer was wrong.

**Cause, by reading.** A new connection that meets a standstill is charged with all of it, since a frozen machine can't say when its client sent. That refuses a write only if the standstill began over 2 s before, or the client has closed.
The loop's pulse began when its Redis front was built. So a loop that was held up through the start charged its first clients with time in which they could not have connected.

**Fix.** The pulse starts again just before the port opens. `WriteGuardTest.aStandstillCountsOnlySinceItsPortOpened` checks both sides of the 2 s.

**What did not work.** Four starts on one core, two of them beside busy processes, did not repeat the refusal. Their first writes were refused because the node had no map or peers yet.

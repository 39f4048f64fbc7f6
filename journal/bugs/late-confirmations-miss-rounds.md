# With loops late, a busy key's rounds leave requests out

**Found by** a developer (a model), who logged each step of every slow conditional request in [the planned changes](../planned-changes.md) of `lifecycle`.

**How it showed.** While nine nodes started, conditional writes of the one busy key ran out of time. Of the 40 requests that a proposer held for over 0.8 s, 24 had been left out of up to four rounds.

**Cause.** A round waited 5 ms for a coordinator's confirmation, and twice as long in each later round. Every message then took 20 to 60 ms, so a request lost several rounds of 100 to 300 ms each.
Its coordinator had confirmed each time, so the failure was `UNCERTAIN`. Some rounds got no confirmation at all, and were wasted.

**Fix.** The wait starts at twice what a step has lately taken, if that is more (`RollCall`). It is still 160 ms at most.

**Attempt that failed.** Doubling only the 5 ms. A coordinator that was just later than two steps then missed five rounds, each longer than before, and 9 increments failed in the simulator where none had.

**Test.** `LateLoopsTest.aCoordinatorThatIsLateByAStepGetsIntoABusyKeysRounds`. Without the fix, 8 increments fail.

**Cost.** A late or frozen coordinator holds up the key's other writers for longer. In that test the mean increment takes 540 ms, and took 410.

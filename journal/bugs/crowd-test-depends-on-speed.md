# A test of a crowd failed on busy cores

**Found by** a run of the unit tests on a busy machine. `ResetClientTest.aCrowdThatHasNotBeenResetIsRefusedALittleInEachTurn` met a closed connection. Beside three busy loops on two cores it failed 5 of 7 runs.

**Cause.** A connection that waits over 2 s to be refused [counts as having stood still](heap-passes-its-allowance.md), and is ended. That is meant. The tests' server has a clock for standstills that only a test moves, but this wait was timed on the real one.

**Fix.** `InputPace` uses the clock for standstills too. In a real server the two are the same, and the test is unchanged. It then passed three such runs of three.

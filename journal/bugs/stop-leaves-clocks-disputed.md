# `safe-to-stop` approved a stop that left two clocks in dispute

**Found by** an independent tester (a model) of the core, by reading. [The fix for wrong clocks](answers-rest-on-one-clock.md) caused it.

**How it showed.** One node's clock is wrong, which changes nothing while all three run. `safe-to-stop` and `drain` approve the stop of another. Every `SET EX` is then refused until it is back.

**Cause.** The check asked only whether the two that stay are whole and reach each other.

**Fix.** A node reports the peers whose clocks are provably over 200 ms from its own, and the check objects if the two that stay are such a pair. The node with the wrong clock may stop.

**Test.** `HealthScenariosTest.norIsOneThatSettlesTheTimeBetweenTheOtherTwo`, with a break in `sim/teeth/clocks.txt`.

**Cost.** A rolling restart waits until the clock is corrected.

## A clock that was just set

An independent tester (a model) of the core then set a clock back by 170 ms behind a link of 80 ms. `safe-to-stop` approved, and every `SET EX` was refused after the stop: votes ask such a clock to prove that it agrees, and the check did not.
Both now use `WatchedClock.disputes`. `HealthScenariosTest.norIfOneOfThoseWasSetAndTheirLinkIsTooSlowToProveThatTheyAgree` fails without that.

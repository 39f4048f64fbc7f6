# `close` left futures open while a callback waited

**Found by** an independent tester (a model) of the clients. It came with [the fix for slow callbacks](errors-wedge-the-java-client.md), and was in no release.

**How it showed.** A Java client was closed while one callback blocked. In 20 closes of 24, conditional writes in progress got no outcome until that callback returned, which is never if it waits for one of them.

**Cause.** While a callback keeps a loop's thread, a stand-in turns the loop. It left as soon as the loop was closing, though the tasks of its last turn had made more callbacks due. The keeper used to end such calls a second later, but had learnt to leave decided ones alone.

**Fix.** The stand-in turns a closing loop until no task or callback is left.

**Test.** `StandInTest.oneThatClosesTheLoopFirstPassesOnEveryCallback`, which fails without the fix.

**Cost.** None.

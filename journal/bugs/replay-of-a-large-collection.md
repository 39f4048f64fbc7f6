# A transaction on a large collection ended its node

**Fixed.** It was never released. Such a transaction now gets an error, and nothing is applied.

**Found by** an independent tester (a model), in plain use.

**How it showed.** On a hash of 2.6 MB, `MULTI`, `HGETALL`, `HINCRBY`, `HGETALL`, `EXEC` applied the write, and the node that got it exited. A client that resent it ended a second node, and every key was refused.

**Cause.** When a transaction's replies pass 4 MiB, the Redis port asks for the value once, and works out the reads itself (`Replay`). That was written when every collection was one array.
A collection that only pages can hold comes without its value. And one that grows past an array's limits within the transaction fails that write in the replay alone, so a later read would have left it out. That wrong answer was found by reading.

**Fix.** Once a request has asked for the value, the replica voids it if a later command finds a collection that no array can hold (`Commands.apply`). Both cases end there, before anything is applied.

**What lost,** by reasoning. The port could look at the size that the first attempt found, but the value can grow before the second. It could fail the reads alone afterwards, but a `DEL` beside them would then destroy what nobody had seen.

**Cost.** A `GET` of such a collection, in a transaction that writes, now voids the transaction instead of failing alone with `WRONGTYPE`.

**Test.** `ReplayTest.aReplayIsVoidIfTheCoordinatorCouldNotFollowIt`, whose three cases failed without the fix.

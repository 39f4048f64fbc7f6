# A bulk load held a short call past its timeout, and the client restarted

**Found by** an independent tester (a model) of the Java client.

**How it showed.** Beside a background load of 200 large sorted sets, a removal with a timeout of 1 s took over 2 s. The client took its loop for broken, and ended every write in progress as uncertain.

**Cause.** A request that reads first then tries its commands. A long trial waited in the loop's queue of computations, in order of arrival, where no timer watched it and nothing counted it.
A read of several keys waited there in the same way.

**Fix.** Such a wait is a `Pause`. It counts as work in progress, and ends at its deadline or when the client closes. Each turn at computing goes to the nearest deadline, with background work last.
A request's operands also count while its key is read.

Starting one computation for each turn of the loop was considered. A busy loop would then have done a few dozen a second, so each request still brings its own turn, and gives it to the most urgent.

**Tests.** `BetweenStepsTest`, and `RandomCallsTest`, which checks that every call of random bursts ends by its deadline and leaves nothing counted.

**Cost.** A bulk load that passes the bound on bytes is refused before its reads, rather than after them.

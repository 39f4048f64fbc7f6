# `COPY` of a collection that had shrunk got no answer

**Fixed,** though it still gets a [false error](large-collections-get-false-errors.md). It was never released.

**Found by** an engineer (a model), in writing a test for that error.

**How it showed.** A sorted set of 60,000 members was trimmed to 1,000. Its home never answered a `COPY` of it, which was refused at its deadline.

**Cause.** The set kept more pages than can be read at once, so the home had no value for it. It was under 1 MiB, so `JointRun.lacksAValueFor` took it for one that the next run would read. Each run put it off again.

**Fix.** A transaction is put off only for a value that can be read. Otherwise it is over the limit, as with a larger collection.

**Cost.** None.

**Test.** `FalseLimitsTest.aTrimmedCollectionCanBeCopied` got "has not answered" without the fix.

# In an overload, a sound transaction ended `EXECABORT`

**Found by** an independent tester (a model) of the Redis port, who also gave the cause and the cure.

**How it showed.** With values of 8 KiB, about 7,000 of 48,000 pipelined transactions got `EXECABORT`, which tells a client not to retry. Nothing was applied.

**Cause.** While input is refused, a half-read command of over 2 KiB is dropped unread, in the way of one that is too large. That aborted its transaction as mistaken.

**Fix.** The transaction is first given the refusal, and keeps the first reason that it gets.

**Test.** `RandomPipelinesTest` sends only sound transactions, and allows no `EXECABORT`. Without the fix, 43 of its 200 runs failed.

**Cost.** None.

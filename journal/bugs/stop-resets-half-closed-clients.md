# A stop reset clients that had ended their output, and lost their replies

**Found by** an independent tester (a model) of the clients. No release had it.

**How it showed.** 40 clients each sent 30,000 `INCR`s, ended their output and read on. Their gateway got SIGTERM. About five were reset, with counters up to 512 above the number of their replies.
The manual lets a client send again what a stop leaves unanswered, which would have counted those twice.

**Cause.** [A cure for crowds that have left](heap-passes-its-allowance.md) closes a client that seems gone once refusals hold up the loop. A stop refuses much at once, and an end of output behind a megabyte of input seems a close.

**Fix.** Once a server is stopping, only a connection that was reset is closed unanswered.

**Test.** `ResetClientTest.aStoppingServerAnswersEvenACrowdThatSeemsToHaveLeft`.

**Cost.** A server that stops just as a crowd has left parses what the crowd sent.

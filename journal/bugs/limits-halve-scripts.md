# `GEORADIUS ... STORE` left a transaction or a script half applied

**Found by** an independent tester (a model) of the Redis port.

**How it showed.** `MULTI`, `GEORADIUS k ... STORE other`, `DEL k` and `EXEC` deleted the members without copying them. In a script, `redis.pcall` swallowed the error, and the script went on.

**Cause.** A collection's commands had one kind of error, for what Redis refuses too and for what only Steadytail does. The limits on a reply, a pattern and a polygon had the same fault.

**Fix.** The second kind is now `OverLimit`, and always stops a script. What the words alone show is rejected as the command is queued, so `EXEC` applies nothing.
For that, a command that lists members is tried on an empty collection, which needs no second parser.

**Tests.** `ScriptsTest.soDoesEachLimitOfACollectionsCommand`, and `HeavyTransactionTest.aCommandThatCanNeverRunHereDiscardsItsTransaction`.

**Cost.** Commands that list members read their options twice.

# A pipeline with a large MSET hung for 30 s

**Found by** an independent tester (a model) of the Redis clients.

**How it showed.** redis-py sent 4,000 `GET`s, an `MSET` of 26 MB and more `SET`s. Neither side moved until the node closed the connection.

**Cause.** A connection that overdraws the loop's memory takes no command until its replies are sent, and this client reads none until it has sent everything.
The connection read on for such a client only with 2 MiB of unsent replies, and there were fewer.

**Fix.** `Connection.waitsForReader` covers both reasons to wait for a client, wherever only the first was asked for.

**Test.** `LimitsTest.aBatchIsReadOnBehindACommandThatOverdraws`.

**Cost.** None.

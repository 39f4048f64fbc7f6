# Refusing long pipelines outlasted a stop, and kept back the replies of applied writes

**Found by** an independent tester (a model) of the clients.

**How it showed.** 100 connections on one loop each streamed 100,000 `INCR`s and read all the time. On SIGTERM the gateway or node ended after its 7 s. Up to 43 clients were left with a counter up to 512 above the number of their replies.
Sending the rest again, as the manual allows, would have counted those twice.

**Cause.** A stop keeps a connection's replies back until the rest of its batch has been refused, so that the client starts no new one. That wait was counted in turns of the loop, and each turn parsed all the input that had arrived.

**Fix.** Replies are kept back for the first 3 s of a stop at most. And a stopping loop refuses about 4 MiB in a turn and leaves the rest unread, so the writes that have started get their turns.

**Not chosen:** keeping nothing back. A client that sends its next batch as soon as one is answered would then get a second's worth of refusals in every stop.

**Test.** `ResetClientTest.refusingACrowdDoesNotKeepBackTheRepliesOfItsWritesPastAStop`. The tester's case passes on a gateway and on a node.

**Cost.** None in a stop that ends within 3 s. Input that can't be refused within 7 s stays unanswered, and none of it is applied.

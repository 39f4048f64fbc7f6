# Refusing long pipelines outlasted a stop, and kept back the replies of applied writes (narrowed)

*What was still open here is [now closed, as far as any store can](../redis-limits.md).*

**Found by** an independent tester (a model) of the clients.

**How it showed.** 100 connections on one loop each streamed 100,000 `INCR`s and read all the time. On SIGTERM the gateway or node ended after its 7 s. Up to 43 clients were left with a counter up to 512 above the number of their replies.
Sending the rest again, as the manual allows, would have counted those twice.

**Cause.** A stop keeps a connection's replies back until the rest of its batch has been refused, so that the client starts no new one. That wait was counted in turns of the loop, and each turn parsed all the input that had arrived.

**Fix.** Replies are kept back for the first 3 s of a stop at most. The test is `LeavingTest.aBusyLoopKeepsNoReplyBackPastTheStop`. It costs nothing in a stop that ends sooner.

**Still open.** A loop that is so short of CPU that one turn takes seconds may still not answer in time. Nor is a client answered that reads only once it has sent more than the server can take in 7 s, such as 200 clients with 60 MB each.
`ResetClientTest.writesAreAnsweredThoughACrowdsInputTakesLongerToParseThanAStop` is expected to fail.

**Failed attempt.** A stopping loop refused only 4 MiB in a turn, and left the rest unread. A second tester showed that this was worse. Of 400 clients that sent 10 MB before reading, about 50 never got to read, where all had before. And the input that was put off took 240 KiB for each client.

**Not chosen:** keeping nothing back. A client that sends its next batch as soon as one is answered would then get a second's worth of refusals in every stop.

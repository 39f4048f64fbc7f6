# Idle connections to the HTTP port took all of a node's descriptors

**Found by** an independent tester (a model) of the guards and limits.

**How it showed.** With a limit of 1,024 files, as many silent connections to two nodes' HTTP ports kept their peers out and stopped their logs. Every write ended `UNCERTAIN`.

**Cause.** The JDK's HTTP server accepts without limit. Only requests that had sent a byte were bounded.

**Fix.** The port is served by Netty, and `HttpConnections` keeps at most 96 connections that have yet to ask and 96 that wait for or read an answer. The oldest gives way.

**Not done.** The JDK's `jdk.httpserver.maxConnections` closes the newest connection, as its source shows. Idle clients would then fail the liveness probe, and have the node restarted.

**Test.** `UnfinishedRequestsTest`.

**Cost.** One request for each connection, and Netty's HTTP codec as a dependency.

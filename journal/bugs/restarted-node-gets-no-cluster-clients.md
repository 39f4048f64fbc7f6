# A restarted node never gets its redis-py clients back (open)

**Found by** an independent tester (a model).

**How it shows.** redis-py's cluster client read from three nodes, and one stopped for 10 s. A minute after the cluster was healthy again, the nodes' shares were 50%, 50% and 0%. No request failed.

**Cause,** by reading. The client reloads the topology when a connection breaks, which is while the node is away. It has no periodic refresh, and no port redirects, so nothing makes it reload again.

No fix has been tried.

**Test.** `StaleViewsTest.aClusterClientHearsThatANodeIsBack`, which is expected to fail. It plays a client that reloads only after an error or a close, and doesn't run redis-py.

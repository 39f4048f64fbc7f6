# A rolling restart outruns a client's cache of names (open)

**Found by** an independent tester (a model).

**How it shows.** Three nodes restarted in turn on new addresses, each 2 s after the last was ready. A gateway saw each new address 30 s late, which is the JVM's default in an application. Every request failed for 30 s, though two nodes served throughout.

**Cause,** by reading. The map holds only names, and a client has no way to a node but its own resolver. Readiness says nothing about clients.

No fix has been tried.

**Test.** `StaleViewsTest.aClientWhoseNamesLagIsServedAfterARollingRestart`, which is expected to fail.

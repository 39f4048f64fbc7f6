# Abandoned scrapes of the HTTP port piled up

**Found by** an independent tester (a model) of the fixes to the tools. [Bounding the connections](http-port-uses-up-descriptors.md) had caused it.

**How it showed.** Clients asked for `/metrics` and closed at once. Threads and their work grew without bound, and `/health` waited behind them.

**Cause.** Each request got a thread. Closing a connection freed its place while that thread still ran or waited.

**Fix.** `Handlers` counts a thread until it ends, and gives each route four. Other requests wait, and are dropped with their connections. Clients that have hung up go last,
and at the limit the route with the most requests gives way.

**Not done.** Dropping a request when its client's output ends would fail a client that half-closes.

**Test.** `AbandonedRequestsTest`.

**Cost.** While a loop hangs, the fifth request for one path waits another 5 s for its 503.

# Two removed nodes that start again serve old values (narrowed, and open)

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A and B sealed out C, and then died together. They were removed, D and E joined, and the loss was accepted. While C was stopped, A and B started again.
Clients of their ports read old values, and every write that they acknowledged was lost. It lasted until C was back.

**Cause.** A sealed pair needs no third to restart. A and B could hear of their removal only from nodes that they knew. D and E knew them, but never called.

**Narrowed.** Once a map has two removed nodes, each node that holds a seat calls one of them every second, in turn, and shows its map's position. A removed node then fetches the map, and closes its replicas.
In one run of the tester's case on real processes they were told before they served. It is a race, and the window grows with the number of nodes that were ever removed.

**Why no design closes it.** Until a call arrives, A and B see just what they would see if C were still down and nobody had been removed. They hold every write then, and are promised to serve.
Holding every start for a call would only move the window, since a call can be late. So wipe or disable a node that you give up.

**Tests.** `RemovedPairTest`. `theyServeNothingBeforeTheyAreTold` is expected to fail.

**Cost.** Up to five attempts a second to reach removed nodes' addresses, and the links' own retries, for good. A link names its node, so another node at such an address is not affected.

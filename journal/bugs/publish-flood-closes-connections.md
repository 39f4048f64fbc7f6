# A flood of small messages closed connections

**Found by** an independent tester (a model) of publish and subscribe, who also gave the cause. No release had it.

**How it showed.** 200 clients each pipelined 500 `PUBLISH`es of 3 KB, and read at once. About 135 were closed within 15 s, and so were clients that only wrote one value at a time.

**Cause.** A command of up to 4 KiB that needs no replica entered without asking for memory. That was meant for those that are answered at once, or run alone. A `PUBLISH` is neither,
so each connection could hold 2 MiB of them, and the loop reached the hard limit at which it closes connections.

**Fix.** Only those two kinds enter without asking.

**Test.** `PublishFloodTest`. `RandomPipelinesTest` now publishes too.

**Cost.** In an overload, a `PUBLISH` waits in line or is refused, as a write is.

# An unreadable value slowed the feed of other partitions

**Found by** a model that read the code, and then shown in the simulator.

**Cause.** Values that a page leaves out share a few places, at first just one. A value that nobody could read took it for a growing timeout in every pass.

**Fix.** Partitions that keep failing have places of their own, as they have rounds of their own.

**Test.** `StandbyScenariosTest.aLargeValueThatCannotBeReadHoldsUpNoOtherPartitions`.

**Cost.** Up to twice as many large values can be in flight.

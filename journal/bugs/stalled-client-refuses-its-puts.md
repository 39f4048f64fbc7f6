# A client that keeps stalling refuses puts that had time

**Open.**

**Found by** [a run on six machines](../fleet-crowd.md), where the slowest generator wrote the most popular key. A developer (a model) made it show in the simulator.

**How it shows.** Three idle nodes serve one client, which puts one key 1,000 times a second. It runs for 5 ms between stalls of up to 270 ms.
Of 12,000 puts, 4,268 fail, though with a longer timeout the slowest takes 1,036 ms. With stalls of up to 210 ms, none fails.

**Cause.** A reply's time includes its wait for the client's own loop. The client therefore takes its stalls for the replicas' delay, and [its forecast](../too-late.md) adds a margin for a queue that grows.

**Tried.** Counting a delay only once [a later request has met it too](zone-restart-refuses-writes.md). That took the failures from 5,984 to 4,268, but these stalls recur.

**Left to try.** Take the loop's own lateness out of each reply's time. The windows must then still slow a client whose loop is saturated.

**Test.** `StallsTest.aClientsOwnStallsGetNoPutRefusedThatHadTime` is expected to fail.

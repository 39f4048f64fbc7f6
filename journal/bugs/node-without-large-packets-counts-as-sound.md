# A node whose link drops large packets counts as sound (open)

**Found by** an independent tester (a model).

**How it shows.** One node's link dropped packets of over 1,450 bytes, as a tunnel does when ICMP is filtered. All three nodes stayed ready, and `node safe-to-stop` cleared a second one. After its stop, all 28 requests for values of 3 KB failed. Only `status` was not healthy.

**Cause,** by reading. `StopCheck` and readiness go by pings and by each node's own report, which are small. Nothing asks whether a replica's stores and pulls get through.

No fix has been tried.

**Test.** `LargePacketScenariosTest`, which is expected to fail.

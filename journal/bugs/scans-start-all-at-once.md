# A crowd's scans all started at once, and filled the heap

**Found by** an independent tester (a model) of the fixes for floods, who saw the heap grow. A longer run of that load ended the node.

**How it showed.** 3,000 Redis clients each pipelined `SCAN 0 COUNT 1000` over keys of 1,000 bytes. Under [a hard limit](heap-passes-its-allowance.md) of 836 MiB the node ended with `OutOfMemoryError` within 15 s, in three runs of three.

**Cause.** A scan was let in if the loop had room for work, but was counted only when it started, in a later turn. A heap histogram showed 1,141 running, each with up to 3 MB of listings, where 32 were meant to.

**Fix.** A scan or a walk asks for room again as it starts. Counting it from its arrival instead would let a client that reads no replies hold the room.

**Test.** `OverloadTest.scansThatWaitedBehindOtherCommandsDoNotAllStartAtOnce` in `redis`, which fails without the fix.

**Cost.** Under overload a scan may wait in line twice.

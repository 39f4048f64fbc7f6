# A client that was still sending its pipeline was closed as stalled

**Found by** an independent tester (a model) of the Redis clients.

**How it showed.** Six redis-py clients each sent 100,000 `GETDEL`s in one pipeline, with no fault. Some were closed before they had read anything, and thousands of deleted values reached nobody.

| Cause | Fix | Test in `LimitsTest` |
|---|---|---|
| The server read on for a client that doesn't read only once 2 MiB of replies were unsent. Slow commands took long to get there, so the client stood still in `send`, by the server's choice | It reads on once any reply has been stuck for 50 ms | `aBatchIsReadOnThoughItsRepliesComeSlowly` |
| A client counted as holding up others whenever it had a [value-returning write](prompt-clients-closed.md) in progress. But the replicas end that, whether or not the client reads | It counts only if one of its commands waits for earlier replies to be read | `aClientIsNotClosedForRoomThatTheReplicasKeepInUse` |

**Cost.** Such a client's commands are queued in the server sooner, within the same 64 MiB.

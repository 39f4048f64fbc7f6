# Six replies differed from Redis 7.0's

**Found by** an independent tester (a model) of the Redis clients.

| Command | Was | Is now, as in Redis |
|---|---|---|
| A bad argument inside `MULTI` | Aborted the transaction | Is queued, and fails by itself |
| `EXEC x` | An error that left the transaction open | `EXECABORT`, and the transaction ends |
| `GETEX nokey EX 0` | An error | Nil |
| `INCRBYFLOAT k inf` | "not a valid float" | "would produce NaN or Infinity" |
| `SCAN -1` | "invalid cursor" | A scan's end |
| `KEYS **` | Listed the empty key | Does not |

**Cause.** Steadytail checks arguments as it parses a command, and Redis as it runs one, after looking up the key. The last two are accidents of Redis's C.

**Fix.** Where the order shows, the command becomes a read of its key whose reply is the error. A command that only Steadytail rejects, such as one over a limit, still aborts its transaction.

**Test.** New lines in the scripts of `AgainstRedisTest`, which compares with a real `redis-server`. `ConditionalTest` used `SET a 2 EX 0` as an example of an abort, and now has it fail alone.

**Cost.** A transaction with a bad argument now applies its other commands.

# `EXISTS k k` counted as two keys

**Found by** a reader (a model) of the Redis port.

**How it showed.** A script or transaction with that command was refused, and changed nothing.

**Cause and fix.** `ReadCall` counted words. It now compares them. `MGET k k` is still refused there, since each command has room for one value.

**Test.** `ScriptsTest.aKeyThatACommandNamesTwiceIsOneKey`. **Cost.** None.

Two more leads of that reader were run against both servers. They are differences and no wrong answers, and the reference now lists them.

| Inside `MULTI` | Redis 7.0.15 | Valkey 9 | Here |
|---|---|---|---|
| `MULTI` | An error, and `EXEC` applies the rest | `EXECABORT` | As Redis, whose version we show |
| `EVALSHA` of an unknown script | `EXEC` applies the rest | The same | `EXECABORT`. Each node has its own scripts, so half a transaction would be common |

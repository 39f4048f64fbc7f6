# A user with read rights could push out others' scripts

**Found by** a reader (a model) of the Redis port.

**How it showed.** After such a user had loaded 8 MiB of scripts, a writer's `EVALSHA` got `NOSCRIPT`. `SCRIPT FLUSH` needs write rights.

**Cause.** All users shared the cache's two shelves.

**Fix.** Users who may only read have two of their own.

**Test.** `RightsTest.aReadersScriptsDoNotPushOutAWriters`.

**Cost.** Up to 16 MiB more heap. Readers can still push out each other's scripts.

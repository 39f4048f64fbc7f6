# `status` said that an opening on a hung disk would end by itself

**Found by** a developer (a model), by reading. The simulator then showed it.

**Cause.** A store checks its disk only once it is open.

**Fix.** A shard counts its disk's answers while its store opens. After 20 s without one, the node reports a hung disk, and `status` says to mend it. A limit on the whole opening was rejected, since a large store takes minutes.

**Test.** `SlowOpeningTest`, which failed without the fix.

**Cost.** None. A disk that hangs before the node has read its map keeps it from answering, and `status` says that.

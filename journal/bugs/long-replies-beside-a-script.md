# A transaction with a script could return only 4 MiB

**Found by** the developer (a model) of [`Replay`](sharers-fail-for-each-other.md).

**How it showed.** A script and eight `HGETALL`s of 900 KB got an error, and applied nothing.

**Cause.** Two runs of a script may differ, so the server could not work out the reads that follow it.

**Fix.** The request looks at the value again after a script, if a read needs that. The script's own reply comes from the round.

**Tests.** `HotKeyPipelineTest.soDoesATransactionWithAScript`. The random transactions of `ReplayTest` now have scripts.

**Cost.** Such a transaction is tried three times, and waits for up to 36 MiB of room.

**Still open.** What only the round can know must fit in 4 MiB: the replies of scripts and writes, and the values that scripts leave. Five `GETEX`s of a large value that changes between them pass that.
`GETEX` could be sent as `EXPIRE` under a guard on the key's type, but a node of 0.4.0 would run it unguarded, which [lost data](replay-applies-a-wrong-type.md) before. It needs a new kind of command.

# After a pause, a connection's `SET`s of a hot key piled up until its node ran out of memory

**Found by** an independent tester (a model) of the Redis clients. It came with [an earlier fix](errors-come-one-by-one.md), and was never released.

**How it showed.** One connection set one key 2,000 times a second. After a pause of 2 s it fell to under 900 for good. With values of 60 KB the node exited with `OutOfMemoryError` four minutes later.

**Cause.** A write takes along the later ones of its key until it starts. One that was refused untried never started, so it went on collecting them, and kept their values. Each then ran alone.

**Fix.** The kinds of call no longer note their own start. The pipeline marks every call whose turn has come, whatever becomes of it, and `SlotOrder` offers such a call nothing more.

**Test.** `HotKeyPipelineTest.writesShareAgainOnceTheOneThatTookThemAlongIsRefusedUntried`, for plain and conditional writes.

**Cost.** None.

# No script ran where `/proc` is read-only

**Found by** an independent tester (a model).

**How it showed.** Nodes in such a sandbox served keys, but refused every script with "waited too long for its turn".

**Cause.** The Lua process asks the kernel to end it first if memory runs out, by a write to `/proc`. A refusal of that hint ended the process.

**Fix.** It gives the hint only where the file is writable. Its limits don't depend on that.

**Test.** `WorkerTest` starts the process under a read-only `/proc`.

**Cost.** In such a sandbox, a kernel that is out of memory may end the server before its Lua process.

# Scripts that waited for Lua held up other keys' conditional writes

**Found by** a model that read the code.

**How it showed.** In the simulator, two scripts on values of 800 KB waited for Lua, and an `APPEND` to a third such key waited with them. Bytes that are no script also ended the Lua process.

**Cause.** A round keeps its share of a lane while its scripts run. Nothing caught an exception in the Lua process.

**Fix.** Rounds with scripts have lanes of their own. The exception now [voids its request](one-request-ends-nodes.md).

**Tests.** `SlowScriptScenariosTest`, with a break in `sim/teeth`, and `ScriptsTest.bytesThatAreNoScriptFailTheirRequestAndNotTheProcess`.

**Cost.** A shard that has both kinds of round may move twice as many bytes at once.

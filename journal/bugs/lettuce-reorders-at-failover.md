# Lettuce's cluster client loses the order of commands when a node dies (open)

**Found by** an independent tester (a model) of the Redis clients.

**How it shows.** One thread sets each key and deletes it 0.5 s later, without waiting. A node is stopped or killed. In some runs two keys exist, though both commands were acknowledged.

**Cause.** Lettuce 7.9.0 keeps commands for a dead node in that connection's buffer. When it reloads the topology, it first sends new commands to the slots' new owner (`resetFastConnectionCache`).
Only then does it close the old connection, and send what that held (`closeStaleConnections`, `ClusterNodeEndpoint.retriggerCommands`). So the commands reach the server in the wrong order, on one connection.

**Why it is open.** The server can't know the order in which the application sent them. Were a dead node to keep its slots, the order would hold, but its keys would be out of reach until it returned.
Listing it with no slots would leave its buffer waiting, to be overtaken by everything.

A second reader (a model) checked this in the bytecode of 7.9.0. `reconfigurePartitions` makes those calls in that order, after `setPartitions` has released its lock, so nothing keeps a writer out between them.
`isStale` asks only whether the node is still listed. So no reply or topology both moves the slots and sends the buffer first.

**Ways round it.** Await a key's write before sending the next, or use plain mode, which has one connection.

**Test.** `LettuceFailoverTest`, which is expected to fail. It sends the second command from inside `reconfigurePartitions`, so it needs no luck.

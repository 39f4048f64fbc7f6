# `accept-loss --yes` reported success though a node had not heard

**Found by** reading, and shown in the simulator by dropping the order on its way to one node.

**Cause.** The command sent the order to every node and ignored the answers. It printed the status and exited with 0, even if no node had heard and every partition still waited.

**Fix.** It fails, and names each node that answered its first question but not the order. Repeating the command is safe. A node that was down all along is no failure, since the cost names the partitions that need it.

**Test.** `AcceptLossTest.aNodeThatMissesTheOrderIsNamed`.

**Cost.** It also fails when only the answer was lost, or when the other nodes' hearing was enough.

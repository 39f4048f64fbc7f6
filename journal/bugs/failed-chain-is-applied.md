# A chain that threw `WrongValueException` was applied in part

**Found by** an independent tester (a model) of the Java client.

**How it showed.** `Hashes.put(...).expiring(life)` on a string threw, and the string then expired. The manual's recipe for a charge marked a ride as paid, though its debit had failed.

**Cause.** A chain was sent as a list of commands, each of which fails by itself, as in a Redis transaction. The client then threw, for the whole call, the exception that means "not applied".

**Fix.** The client puts the guard `AllOrNothing` before a chain. If a command fails, `Chains` takes the key back to a savepoint, and aborts the others. Callers who share the request are not touched.
A savepoint copies a collection's list of edits, and not its value, so chains still share a round on a large, busy key.

The guard travels as a watch that guards nothing, which a node of 0.4.0 passes over. If such a node applies part of a chain, the client sees that in the answers, and throws `UncertainException`.

**What lost.** A new type of command would have needed a cluster version. Until `upgrade finish`, every chain would then have been refused, or left unprotected even on new nodes.

**Tests.** `SteadytailClientTest.aChainThatThrowsWrongValueHasChangedNothing` and `aChainThatAnOlderNodeAppliesInPartIsNotCalledUnapplied`; `CommandsTest.aChainThatFailsIsAsIfItHadNeverBeenSent`.

**Cost.** 34 bytes and one of a request's 1,024 commands for each chain. A program that counted on the rest of a failed chain must now use `change`.

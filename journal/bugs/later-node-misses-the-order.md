# A node that joined just after `accept-loss` never heard it, if no member was left

**Found by** a developer (a model), as what [an earlier fix](../scope-of-a-loss.md) left open.

**How it showed.** All three of some partitions' nodes were removed, and the loss was accepted. A node joined, and was given 8 of the 32 partitions. They waited until the command was repeated.

**Cause.** Only holders passed an order on, and the newcomer was the only one.

**Fix.** Such a newcomer asks every node. Each answers with the last order that it has heard for the partition. The newcomer takes one that names all three members, along with the copies that it must use.

**Test.** `AcceptLossTest.soDoesOneThatJoinsLaterThoughNoMemberIsLeft`.

**Cost.** While such a partition waits for the operator, its newcomer asks every node at each retry. The answer has one more field, which release 0.4.0 passes over.

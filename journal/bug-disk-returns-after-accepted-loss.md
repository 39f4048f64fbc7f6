# A member's disk that returns after `accept-loss` undoes later conditional writes (open)

**Found by** an independent tester (a model) of the fixes to membership. Release 0.2.0 does the same.

**How it shows.** Two volumes go missing, and the loss is accepted. Clients get acknowledgements for `SET NX` and `INCR`. One volume turns up, and its node is started on it.
`status` is healthy, and those keys have their values from before the loss. Plain writes stand.

**Cause.** A copy that missed a loss is [set aside](bug-former-member-erases-last-copy.md) only on a node that is no member. A member's is taken for an ordinary old disk, and repair spreads it.
A conditional write ranks just above its base, and so below what was lost.

**Fix.** None has been tried. The node is among those whose copies the loss took in, for the disk that it had then, so its id can't tell. The loss could record a position in each
member's history, and a disk that has not reached it would be set aside. The other two must then go on without it, as they do without a dead node.

**Test.** `ReturnAfterLossScenariosTest`, which is expected to fail.

# A member's disk that returned after `accept-loss` undid later conditional writes

*The time no longer [orders losses](../scope-of-a-loss.md).*

**Found by** an independent tester (a model) of the fixes to membership. Release 0.2.0 has it too.

**How it showed.** Two volumes went missing, and the loss was accepted. Clients got acknowledgements for `SET NX` and `INCR`. One volume turned up, and its node was started on it.
`status` was healthy, and those keys had their values from before the loss. Plain writes stood.

**Cause.** A copy that missed a loss was [set aside](former-member-erases-last-copy.md) only on a node that is no member. A member's was taken for an ordinary old disk, and repair spread it.
A conditional write ranks just above its base, and so below what was lost.

**Fix.** An `AcceptedLoss` lists a position in the history of each store that it took in, where it listed nodes. Any holder that has items, hears of a later loss and has reached none of the positions
sets its copy aside. Every call carries the loss, so that happens before the copy answers anyone who knows of it.

- A member that is set aside lists nothing, takes no write and shows itself known bad. So it counts as an empty disk, and the others can restart. It says that it can't fence, so they seal it out.
- The old disk may remember purges that three new ones never heard of, and they would all have become known bad. So a loss moves the era on to one taken from the time.
- Its cursors point into disks that are gone, and would have made the new ones seem old copies. A cursor counts only from a peer that knows of the last loss, and a copy drops its own as it hears of one that it missed. Seed 9202595 showed that one with no keys must do so too.

| Option | Verdict |
|---|---|
| Mark each copy that took part | The loss is known only once a replica has pulled everything. A good disk that restarts before it hears would be set aside, and with it the only good copy |
| Let a copy that is set aside refuse listings | After a restart of all three, the other two would wait for `node discard` |
| Raise conditional writes above what was lost | Keys that clients have seen absent would still return |

**Tests.** `ReturnAfterLossScenariosTest`, with breaks in `sim/teeth/losses.txt`, and `AcceptLossIT` on real processes. In seeds, one of the wiped disks turns up after the loss, and `MissingDisks` checks that nothing of it spreads.

**Cost.** After a loss, 48 bytes in place of 12 in the partition's state and in each message between its replicas. The partition has two copies until `node discard`. That is also needed for a snapshot from before
the loss, and for [some disks](old-loss-sets-damaged-disk-aside.md) whose damage took the partition's state, since neither can show that it took part.

**Limits.** If two such disks return together, had sealed out the third and can't reach it, they serve their old values until they hear from it. That is two old disks at once.
Giving up a single damaged value records no loss.

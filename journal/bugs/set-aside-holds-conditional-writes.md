# Beside a disk that is set aside, a restart stopped conditional writes

**Found by** an independent tester (a model) of the fixes to old copies. [One of those](old-copy-revives-lapsed-write.md) caused it.

**How it showed.** A lost disk turns up after `accept-loss`, and a peer restarts before the two others have sealed that node out. Conditional writes of keys with no plain write since were refused until `node discard`.

**Cause.** The node may have another disk, from after the loss, that holds a failed write. A copy that is set aside never fences, so nothing would mark that disk as old, and the restarted peer took every key for reserved.

**Fix.** A replica that fences beside such a copy counts the fence for that node too, and names the process that answered as its only one. Every member saves that with the reservation. So any other disk of that node is an old copy, and is sifted.

| Option | Why not |
|---|---|
| Take the copy for the node's whole word | Its other disk would bring the failed write back |
| Let the copy raise its own count | It must first hear from both peers, and a peer's catch-up can be over by then |

**Tests.** `aRestartAsItReturnsHoldsNoConditionalWriteBack` and `theDiskThatItStoodInForBringsBackNoFailedWrite` in `ReturnAfterLossScenariosTest`, with a break in `sim/teeth/reservations.txt`.

**Cost.** One byte in each message between replicas. If the node's other disk returns, it compares all its keys with its peers'.

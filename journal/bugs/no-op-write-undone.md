# A write that changed nothing was undone by a failed one

**Fixed,** at every cluster version. Such a write now costs two to three reads, and still no disk while its three nodes are up.

**Found by** a tester (a model) on 0.5.0.

**How it showed.** A node was killed during `SADD k ada`. `SREM k ada` answered 0 through another node, and seconds later the member was there. `HDEL`, `PERSIST`, `DELIFEQ` and `DEL` in `MULTI` did the same. One kill undid 20 of 1,318 such writes. With the fix, twelve kills undid none of 11,062.

**Cause.** A read answered a write that changed nothing. The failed write was a proposal in an open record, which no read sees, and a later round adopted it.

**Fix (C16).** After the read, the coordinator sends a *check for doubt*. The proposer prepares, and says yes only if all three replicas promise, none has an open record, and none has a newer version. Otherwise the write takes a round. A round that changes nothing proposes the item at its present version, so callers who spin on a lock abort no `WATCH`. The check is an unread `Look`, which a proposer of 0.5.0 sends back, so there is no new message. Every script but a read-only one counts as a write: the usual script that releases a lock calls no write command when the lock is not its own.

**Cost.** One run each, with three nodes and `redis-benchmark -c 64 -r 2000` sharing four cores of a busy machine:

| Requests a second | 0.5.0 | Now |
|---|---|---|
| `SET NX` that fails | 28,000 | 8,400 |
| `SADD` of a member that is there | 7,900 | 5,000 |

While a node is down, each such write takes a whole round.

**What lost,** by reasoning.

| Option | Why not |
|---|---|
| The read's two replicas say whether they know of an unfinished round | A proposal can be on the third alone. Its one other promiser forgets by a restart or an eviction, so doubts would have to be saved and copied, as stranded reservations are |
| The same from all three | A proposal that is still in the network must be kept out, which takes a promise anyway |
| The proposer answers the commands from its promises, without a receipt | A repeat of the request at another replica could apply after all, while the first answer is on its way |
| Always a round | Two syncs for each spin on a lock |

**Tests.** `NoOpWriteScenariosTest` and `sim/teeth/no-op-writes.txt`. The seeds' checker now counts every acknowledged write as settling. Two tests that asserted that such a write sends no request or prepare now assert that it sends no proposal.

**Checked** by a model that wrote none of the fix. On three real nodes, writes ended `UNCERTAIN` while two nodes were paused. Their own node was then paused, killed or left alone, and another node settled them. That covered 32 pairs of commands, with scripts, transactions and failed plain writes. On 0.5.0, 209 of 902 settled keys changed afterwards, and with the fix none of 2,949. The Java client and mixed releases were not tried.

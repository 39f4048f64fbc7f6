# A replaced follower undid later writes, and a killed one held up the next

**Verdict.** A follower's write reads the claim *after* the replicas have fixed its rank, and goes on only if it is still the holder. The replicas then rank it below every write that follows a takeover. No clock takes part, and nodes did not change.

| History | Found | Cure |
|---|---|---|
| A follower stalls between finding the cluster empty and taking the claim. Another cuts over, and the first then deletes the application's keys | On real processes | It checks while it holds the claim. The claim changes only by compare-and-set, and no value of it returns |
| A frozen or cut-off follower's write lands after its successor's, or after the cutover | By reading | `Ownership`, below |
| That write creates a key that Redis has since deleted, so the successor writes nothing over it | By reading | The sweep also lists the keys of reservations and open rounds, as `FLUSHDB` does |
| A follower is killed with a version reserved, and a node dies before that lapses. The next waits for ever to write a collection there | `MigrationIT` failed in CI | The conditional write is refused at once. The follower deletes the key, which outranks the reservation, and writes again |

## Why the fence holds

1. Two replicas reserve a plain write's version (R1), or promise a conditional write's round (C3).
2. The follower then begins a read of the claim. Only if that finds its own value does it send the value, or confirm the round.
3. So step 1 came before the takeover. Every later write meets the reservation or the round, and outranks it, as it does any failed write.
4. A restart forgets reservations, but voids their stores too. The write must reserve again under the new fence, and then reads the claim again. So does each new round.

Writes that wait together share a read. It is background work, since one foreground read a second keeps a shard's pacing on.

## Options that lost

| Option | Why not |
|---|---|
| Trust one reading of the claim for 2 s, and let a successor wait that out. Built, in c543dffb | A suspended machine's monotonic clock may stand still, and each start takes 2.2 s longer |
| A term in the write gate (R16) | It admits one writer to the whole cluster, and `--match` lets other teams go on writing |
| Make every write conditional on a watch | Each costs a round, and waits for stranded reservations |
| Let followers write collections plainly, as a mirror does | Nodes would need a new cluster version, and the conditional path would have to stay for older ones |
| Delete every collection before it is written | A write more for each change, and `--verify` would often find a busy key absent |
| Delete only when the conditional write times out. Built | Each round with such a key stood still for 10 s |

`restore` and one pass of `import` still wait for a stranded reservation, since applications may be reading the key that a delete would take away.

## The way back

A replaced `export --follow` could write one batch to Redis late, even after the cutover. So could a follower that had timed out on a connection and gone on with another. Redis now refuses both, since the connection is gone (`RedisFence`).

1. A new connection takes a name, lists the others of that name, reads the claim, and closes those others by id. Only then does it read or write.
2. A connection that may write was thus named before any takeover, and the successor's listing finds it. One that is made later finds the claim lost.
3. The listing comes before the claim is read, so an old follower never closes its successor's connections.
4. A demoted primary keeps its connections, so a cutover does the same on each replica, and refuses if one that Redis lists does not answer.
5. Redis forgets a primary that it has replaced. So before step 1 a follower notes the server in the cluster (`WrittenServers`), and a cutover treats each noted server as in step 4. The cost is that a cutover after a primary's death needs `--stopped`. A refused connection is no proof of a death, since a packet filter can refuse it too. The first form noted only addresses, and a tester (a model) saw that a failover can move those, so it notes the `run_id` too.

The wait of 2 s at each takeover is gone. The user needs three more rights.

| Option | Why not |
|---|---|
| `WATCH` a claim key in Redis | Each `EXEC` ends the watch, and Redis Cluster needs a transaction for each slot. So each slot of a batch would cost a round trip |
| A script that compares a claim key | Redis Cluster needs a key in each slot, or scripts that cross slots. Those keys show in the applications' scans, and may be evicted |

## Tests

`ExportFenceIT` holds a batch in the network until after the cutover: in a Redis Cluster, for a follower that goes on, and for a primary that is demoted and promoted again. All three read the stale value before the fence. A fourth puts the former primary out of reach. Without step 5 its cutover succeeds.

`OwnershipScenariosTest` replaces a writer at each step, and `sim/teeth/ownership.txt` breaks each rule. `ClaimIT` does so on real nodes. With the delete left out, its last test printed just what CI had.

## What is left

- A follower that is frozen before it has touched the claim is like one that starts later. It refuses if any key matches, unless it has `--overwrite`.

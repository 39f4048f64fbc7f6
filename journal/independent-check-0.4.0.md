# The independent check of 0.4.0

The simulator and [the fault tests](independent-check.md) have grown with the store, so they may share its mistakes. This check was written from the brief and the manual, by a model that wrote none of the store.
It shares no code with either. It records what clients send and get back while real nodes fail, and checks the record against each promise.

```
sudo JAVA_HOME=... faults/independent/run /tmp/record --seed 1
```

## What runs

Two clusters run side by side, each with three to five nodes of two shards, and 128 partitions. Each node has an ext4 file system on a loop device.

| Run | Set-up | Faults |
|---|---|---|
| `faults` | This release, without TLS | Kills, two nodes down at once, freezes, cut and lossy links, power cuts of all nodes, wipes with a power cut soon after, old disks, a clock wrong by 2 s or 10 minutes, a hand-over, joins beside a kill, a removal beside a freeze, a flood, and frozen and killed clients |
| `upgrade` | TLS and a password. It starts on `compat/previous-release`, with a gateway and a Java client of each release | Nodes roll forward, and one rolls back. While they are mixed: two nodes down, freezes, a cut, a wipe, an old disk, a join and a power cut. A node is killed as `upgrade finish` runs, and more faults follow |

In each, twenty callers move at random between the nodes' Redis ports, the gateways and the Java clients. Most calls race on 32 keys. Others go to keys that are seldom written, where a lost write or a revived value stays visible.
Two feed consumers are killed every 20 s. Scans and incremental backups run throughout. At the end every key is read, and the backups are restored into a new cluster.

## The promises, and how each is checked

One search does most of the work. For each key, it looks for an order of the calls that respects their times and explains every answer. A search that grows too large counts as a violation.

| Promise | Check |
|---|---|
| An acknowledged write is on two disks, and survives the loss of one | The search, across power cuts, wipes and old disks |
| Reads, writes and deletes are linearizable, also after repair | The search |
| A node with an old or empty disk catches up before it answers | The search. Callers keep using that node's port |
| Conditional writes are linearizable, and apply at most once | The search, with a model of `SET NX`, `XX` and `IFEQ`, `DELIFEQ`, `GETSET`, `GETDEL`, `APPEND`, `INCRBY`, `PEXPIRE` and `PERSIST` |
| So are hashes, sets, sorted sets, `MULTI` and scripts | The same, with eleven of their commands. A transaction or script is one step |
| `EXEC` runs only if nothing has written the watched key | Watches are part of the model's state. Values repeat, so a key is often changed back |
| A refused write is never read | It is left out, so nothing could explain its value |
| A failed write can't undo a later one | It may take effect once, and only before an acknowledged write that began after its error |
| An unanswered Redis write takes its place within 2 s, or never | The same, from 2 s after the caller gave up or lost its connection |
| A deleted or expired key never returns | The search. The nodes' counters show that tombstones were purged |
| Nothing is returned that was never written | Most values are unique, and every byte is compared, up to 300 KB |
| A value expires on time | Within 11 ms of a fixed time. A duration may also run over by 200 ms plus the request's time, as the manual allows. `PTTL` must fit |
| A pipeline's commands on one key take effect in order | A constraint in the search |
| A scan lists the keys that exist throughout, and no absent ones | It joins every key's history as a read of whether the key exists |
| A feed event is what a read would have returned shortly before | It joins the history as a read within the last 15 s |
| A key's events are in order, its latest state comes, and a cursor stays good | Versions never fall. Each consumer's copy equals the final reads. The named one never has to list again |
| A backup has all that was acknowledged before it, or newer | Each is parsed by the documented format, and its chain joins every history as a read. The restored cluster equals the final reads |
| Once faults stop, the copies become equal by themselves | `status` must become healthy after each fault, with no `accept-loss`. At the end all keys are readable, and the nodes count three values for each. The copies' bytes are not compared |
| Upgrades roll, and a node can go back before the finish | All of the above, in `upgrade` |

## The checker can fail

After each clean run, `doctor.py` changes pieces of that run's record in 26 ways, and each must be caught. They include a lost write, a stale read, a revived key, early and late expiry, a count applied twice, half a script, an `EXEC` that ignores a write, and a missed delete in the feed.

Three mistakes of the check itself showed in trial runs. It sent `PTTL` to the Java client. It left a refused `WATCH` standing before a transaction on another key. And one doctored record was still legal, since its key had held the same value before.

## Results

No run broke a promise. The faults include the steps of the upgrade, and the calls include the first writes and the final reads.

| Build | Run | Faults | Calls | Refused | Uncertain or unanswered | Feed events | Scans, backups | Violations | Doctored records caught |
|---|---|---|---|---|---|---|---|---|---|
| 56234b2b, with two small pending changes | `faults`, seed 2 | 18 | 272,371 | 9,521 | 204 | 131,147 | 17, 14 | 0 | 425 of 425 |
| 56234b2b, with two small pending changes | `upgrade`, seed 2 | 20 | 257,494 | 6,098 | 253 | 80,831 | 17, 5 | 0 | 414 of 414 |
| 7a31fe36 | `faults`, seed 3 | 18 | 228,656 | 13,079 | 313 | 95,053 | 18, 16 | 0 | 418 of 418 |
| 7a31fe36 | `upgrade`, seed 3 | 20 | 230,817 | 12,505 | 362 | 51,534 | 16, 5 | 0 | 419 of 419 |
| e069703d | `faults`, seed 4 | 18 | 405,362 | 10,173 | 178 | 167,588 | 12, 11 | 0 | 425 of 425 |
| e069703d | `upgrade`, seed 4 | 20 | 371,293 | 6,273 | 192 | 107,403 | 12, 4 | 0 | 425 of 425 |

Only the last `upgrade` used collections, `WATCH` and scripts before the finish. The last pair took 10 minutes to record. The others took 18 minutes and about four cores, on a 32-core VM whose load average was near 200.

## Aimed runs

These used the same clients and checker on 7a31fe36, with scripts that were not kept in the repository.

| Aim | What was done | Result |
|---|---|---|
| Saves of the manifest | A preloaded library garbled a write to a manifest, and killed the node: twice while serving, and four times during recovery | No violation in 67,984 calls. The manifests were small, so **no save was partial.** That needs gigabytes in a shard |
| The index that shards share | Three nodes of four shards were filled until `index_share` passed 1. Then came a power cut of all, and a wipe | Whole again after 32 and 31 s. No violation in 109,827 calls |
| The same, in a first try | The wipe followed a fixed pause, before one node answered again | A scan passed its limit of 120 s, for about 100 of which nodes were starting. No wrong answer in 43,470 calls |
| Convoys of moves | A node joined a cluster of 512 partitions, with three power cuts during the moves | No violation in 301,904 calls. But **no convoy was shown to run:** heap histograms of the newcomer showed no `Rider`, and no counter or log line tells |
| The same, in two first tries | They took the loading of `Leg` for a convoy, but that happens before a node serves | The moves passed their limit of 150 s on the overloaded machine. In the second, `status` showed them advancing at the scheduler's floor. The first kept no such evidence. No wrong answer in 198,475 calls |
| The fixes 9224b9c9 and adfe1ec4 | The scripts that had shown the two bugs were run again | Both passed |

## Not checked

- Latency, capacity, and the order in which work is shed. The load is a few hundred calls a second, and the flood shows only that answers stay right.
- Slow, full or damaged disks, a disk's own cache, and clocks that jump while a node runs. A power cut loses what the kernel held, so it tests the nodes with `io = buffered`, which are every second one.
- `accept-loss`, leases that run out, old `control` folders by themselves, rights, import, and the step from 0.3.0.
- The standby and its mirror.
- Geo, commands on several keys, `FLUSHDB`, RESP3, cluster mode and stock Redis clients.
- The feed and backups while releases are mixed. The feed needs the finish, so `upgrade` starts both after it.
- The usual JVM flags on every node. To save CPU, only the first has them.

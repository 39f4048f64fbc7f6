# The independent check of 0.4.0

The simulator and the fault tests were written beside the store, so they may share its mistakes. This check was written from the brief and the manual, by a model that wrote none of the store.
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

On 56234b2b, with the pending changes to `init` and to scripts that call `WAIT`, both runs ended with no violation, and all 839 doctored records were caught.

## Not checked

- Latency, capacity, and the order in which work is shed. The load is a few hundred calls a second, and the flood shows only that answers stay right.
- Slow, full or damaged disks, a disk's own cache, and clocks that jump while a node runs. A power cut loses what the kernel held, so it tests the nodes with `io = buffered`, which are every second one.
- `accept-loss`, leases that run out, old `control` folders by themselves, rights, import, and the step from 0.3.0.
- The standby and its mirror.
- Geo, commands on several keys, `FLUSHDB`, RESP3, cluster mode and stock Redis clients.
- The feed and backups while releases are mixed. The feed needs the finish, so `upgrade` starts both after it.
- The usual JVM flags on every node. To save CPU, only the first has them.

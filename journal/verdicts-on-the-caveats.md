# Verdicts on the ways to lose a write or answer wrongly

The documents and journal of 0.4.0 held these, most as "not promised". Each was judged again for 0.5.0.
"No fix" is shown by two histories that look the same to every node, of which the first must be served.
A checker (a model) who wrote none of the arguments read them against the code. It found flaws in ten, which were then fixed, wholly or in part.
A second one checked the arguments that came with those fixes, and left a verdict on each page. It showed three gaps in the simulator, which were then closed.

## Fixed

| Caveat | Where |
|---|---|
| Benchmark runs with expiry reported wrong answers | [The ledger was wrong](bugs/ledger-misjudges-expiry.md) |
| A purged key returns after a snapshot is accepted | [If the partner's disk is left](bugs/removed-partners-purge.md) |
| A snapshot's word drops its partner's writes | [Both histories](bugs/sift-trusts-a-snapshot.md#two-more-histories) |
| `adopt --force` records no loss | [It does](bugs/forced-adoption-records-no-loss.md) |
| Eras outrun the leap of an accepted loss | [It showed as an outage](bugs/eras-outrun-the-leap.md). That outrun counters are harmless is by reading |
| A restore changes only a file that the ledger lacks, or predates the ledger | [The files' times tell](bugs/restores-in-place.md) |
| The bound of 2 s on a late write fails | After a suspension, and [behind a small socket](bugs/small-socket-hides-old-writes.md) |
| Nodes disagree on slots | [They get them at once](bugs/nodes-disagree-on-slots.md) |
| ioredis moves keys when a node returns | [It stays](bugs/refresh-splits-a-watch.md) |
| The old primary takes writes when it returns | [The mirror closes it](bugs/old-primary-returns-unfenced.md) |
| A write in a switch is seen on the old cluster only | [No round passes a closed gate](bugs/write-lands-on-the-old-cluster-after-a-switch.md) |
| The feed's cursor covers lines that are still in a pipe | [It waits](bugs/cursor-passes-undelivered-lines.md) |
| Redisson's locks can't be released | [They can't be taken](bugs/lock-that-cannot-be-released.md), with the scripts of 4.8.0 |
| One snapshot goes unnoticed beside a lost disk, or revives former members | [A restart beside a lost disk waits](bugs/snapshot-beside-a-lost-disk.md), also [past a reserved term](bugs/snapshot-past-a-reserved-term.md) |
| The lease's two gaps | [Both are closed](bugs/split-at-a-commit.md) |
| A clone's original serves old values by proxy | [Only the holder's process counts](bugs/clone-beside-a-proxy.md) |
| A rename loses both names | [Control files are saved in place](bugs/rename-loses-both-names.md) |
| A folder has a ledger but no `origin` | [It counts as a copy](bugs/ledger-without-origin.md) |
| A conditional write applies twice across a loss | [It ends uncertain](bugs/repeat-across-a-loss.md) |
| Two clocks that are fast in turn expire a value early | [A setting voids the proof](bugs/clocks-fast-in-turn.md) |
| Stale seeds lead a new node into another cluster of its name | [Every seed must be accounted for](bugs/wrong-cluster.md#stale-seeds-beside-a-silent-cluster) |
| A switch opens its source beside a promoted standby | [The standby orders the two](bugs/switch-misses-a-promotion.md) |
| A watch passes across a loss | [It carries the loss's digest](bugs/watch-passes-across-a-loss.md) |
| `import` misses concurrent writes in silence | [It fails](bugs/import-misses-writes.md) |

## Fixed in part

Each remainder is a [known issue](../docs/known-issues.md).

| Caveat | What is left |
|---|---|
| [A backup written into the existing files](bugs/restores-in-place.md) | One from the last second before a crash, which leaves the same files as a crash and a `chmod`. A synced new file in every commit took 2.5 times as long in a script, and was not built. Also one that skips `beat` on a disk with no free byte |
| [An accepted loss takes the role](bugs/loss-takes-the-role.md) | Disks that show neither a role nor a mirror. To close those too, every cluster would need `standby open` after such a loss. |

## Tried and undone

| Caveat | Why it is still a [known issue](../docs/known-issues.md) |
|---|---|
| [An extended key is absent on a standby](bugs/extended-life-is-absent-on-a-standby.md) | Letting only the mirror end a life caused two outages. A refusal alone was dropped on paper, since after a purge nothing shows when a life ended |

## Not a bug

| Caveat | Why |
|---|---|
| An earlier disk at a node's address is taken for the node | It is the one lost disk that the promises allow. On real processes, reads beside the stale third were refused, and 50 of 50 were right once the other was back |
| The bound of 2 s fails after a reset | It counts from the server's last progress: `writesThatOutliveAResetAreCancelledByALaterStandstill` |
| Nothing is atomic across keys, and two `DEL`s may both count a key | That is a feature which is not offered. "Not applied" is said only if no key was saved. `GETDEL`, or `DEL` in a transaction, counts exactly |
| A pipeline orders neither different keys nor two reads | The commands overlap, so either order is linearizable. Ordering them would make each write wait for the last one's sync |
| `--once` ends before an expiry's event | It promises the writes from before its start, and each `put` has its expiry |
| `import` and `restore` keep keys that their input lacks | Such a key can't be told from one that an application wrote |
| `import` skips other types | The store has none of them, and the command counts those keys |
| Hard links are no copy of a folder | They are the same files. The upgrade's steps say so |

## No fix is possible

Each has a line in [the guarantees](../docs/guarantees.md).

| Caveat | What must be served | What looks the same |
|---|---|---|
| [Snapshots of all running copies go unnoticed](old-copies.md#what-no-store-can-cure) | All running replicas lose power at one moment. | Their volumes are snapshotted then, take writes, and are put back |
| Two snapshots go unnoticed, unless the third node has seen one go further | Two nodes lose power while the third is cut off | They take writes, and are both put back |
| [Two snapshots revive former members](rival-members.md#no-design-cures-the-rest) | Two nodes restart, out of reach of all but the third | The three were replaced meanwhile, and two were put back |
| A new node joins another cluster of its name, if none of its seeds is in its own | It is meant for the cluster of its seeds | It is meant for the other |
| A purged key returns beside a wiped partner | There was no delete. One node lost power, and its partner was wiped | There was one, and the node was put back to before it |
| A folder has neither `origin` nor a ledger, and all its times are new | 0.2.0 has just left it, or 0.4.0 adopted it | It is a restored copy |
| A snapshot forgets a removal | Three of five nodes are switched off, and start while the others are down | Two were removed meanwhile, and the third is a snapshot from before that |
| `accept-loss` loses writes or revives keys | That write or delete never was | Only the lost disks held it |
| Given-up nodes still run, and are most of their cluster | The others have died | The others were forced to go on |
| Copies of every folder make a second cluster | The cluster is stopped, backed up and started | The copies start too, out of reach. They refuse without an operator's word, unless they are snapshots |
| Clones start while their originals are cut off | For the clones, a power cut. For the originals, the others' death | Both at once |
| [Given-up machines resume with all clocks where they stopped](lease.md#what-no-store-can-cure) | They were cut off a moment ago | They were frozen for days. Only a majority for every read would tell, which ends the lease's promise |
| [A Redis write with no reply lands late](closed-connections.md) | A client sends it now | It sent the same bytes before a cut, and gave up |
| A Redis write that is sent again applies twice, and `EXEC` runs without its lost `WATCH` | The application sends a new one on a new connection | Its library sends the old one. The protocol has no ids |
| Cluster clients reorder unawaited commands | Two clients send B, and then A | One sends A and then B, on two connections |
| Frameworks hide errors | Nothing: without a quorum, "OK" is false | Every error, close or timeout is discarded alike |
| Two clocks that are wrong at once expire a value early | Two clocks agree, and the third is wrong | The third is right |
| A clock that is a little fast lengthens a life | The clocks agree, and a message is slow one way | One is fast by that delay. The margin of 200 ms is a choice: a smaller one refuses more |
| A disk ignores syncs | An honest disk | Until the power fails |
| A standby is behind, and a promotion loses that | The standby is lost, and the primary goes on | The link is cut, and the primary is then lost |
| The old primary takes writes before any message reaches it | The standby is lost | It was promoted |
| A pipe's reader loses lines that it took | It died just after storing them | Just before |
| Going back to 0.3.0 by copied folders loses later writes | That release can't read later formats | The copy from before holds no later write |
| Unread damage leaves `status` healthy | A sound value | A damaged one, until it is read. Every read checks it |

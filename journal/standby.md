# A standby

The shorter rounds of the feed, and its floor that follows the writes, are not merged. With them, seed 3 of `StandbySeedsTest` with moves never came to rest, and the cause is not traced. Their branch, `feed-rounds`, is not in this repository.
The rig could stall in that way by itself: after wiping a disk it waited for all nodes to be whole, even one that had since been drained. Seeds 24 and 27 showed that, and it is mended. That may have been the cause, but without the branch it can't be shown. Seeds 1 to 46 with moves come to rest without it.

## The problem

A lost region could only be restored from a backup. The feed gives the changes, but a copy also needs fences: against applications while it follows, against a mirror that was replaced, and against all mirrors once it is promoted.
A mirror can be paused for any time, with a write in its hands whose key is deleted and purged meanwhile.

## Options

Only the bold ones were built. The others were worked through on paper.

| Question | Option | Verdict |
|---|---|---|
| Where the role lives | The map | Requests never wait for the map, so two nodes that lack the change still make a quorum. To be sure takes a lease, which is two minutes |
| | **A gate in each partition's watermarks** | Two replicas of each partition are enough, and restarts, rebuilds and moves carry it already. A write pays one comparison at each step, and a read nothing |
| Two mirrors | Store the source's versions | They mean nothing beside the standby's floors and reservations, and a purged tombstone fences nobody |
| | A conditional write for each key, on the source's version | Several times the cost, and the same hole after a purge |
| | **A term, checked where a version is reserved** | What the old mirror can still store is a failed write, which R1 and R7 deal with already |
| How the term travels | In the write's `writer` | An application's random one could match |
| | **Around the request** | Applications' messages don't change |
| The cursor | In the partitions' states | 90 bytes for each of the source's partitions in every standing, and thousands of saves a second |
| | **A key** | It is replicated and fenced like any other. Scans show it |
| Keys that a listing no longer gives | Clear the partition first | The standby would lack keys just when it may be needed |
| | Remember each listed key | All keys in memory, and a copy of hours could not resume |
| | **Scan both sides' keys, a few partitions at a time** | The checkpoint names the sweeps that are left |
| Who drains for a switch | The command, as a mirror | A supervisor would restart the real mirror, which would take over again |
| | **The running mirror** | It sees that the source is closed, and says in its checkpoint when it has all |

## Why a switch loses nothing

A closed replica reserves no version, but takes the stores of those that were reserved. It is *quiet* once it has no open reservation or record. When all three are, or a sealed pair, every write that can ever be acknowledged is on two replicas, and a later pass of the feed gives it.

## Traps

- Two quiet replicas are not enough. One may be alone with a write that the third is about to acknowledge, and the feed may read the other two.
- A round that has only its promises leaves no trace, and its proposer may have missed the change of gate. But each vote carries a standing, so the proposer checks again after every step before the commit.
  A round that was given up after its proposal [could still be closed later](bugs/write-lands-on-the-old-cluster-after-a-switch.md), on the old cluster alone. That is why the way back begins with a whole copy.
- A standby must check stores too. Otherwise a replica that missed a promotion could hold an application's write, and promise it as the base of an old mirror's round.
- A cursor shows an accepted loss only once it is saved. So the gate holds the last loss that the standby may follow.

## The lag

`bench/standby`, with an 80 ms round trip, three one-shard nodes on each side, 512 partitions and 5,000 writes of 1 KB a second, all on eight cores. That is the Slice's write rate for each core, without its reads.
Each row is one run, and adds to those above it.

| Change | Probes, median | The worst partition | What the rounds showed |
|---|---|---|---|
| None | 16 s, of only three | Never caught up | A page of 4 MB took 1.3 s, and a confirmation 0.45 s |
| BBR for the feed's far connections | Not taken | Never caught up | A confirmation took 0.13 s, but a page still 1.3 s |
| Cached values are not read in bulk; the mirror's writes are not paced | 2.25 s | Never caught up | A page took 0.7 s |
| Partitions that keep up have rounds of their own, to the head | 1.7 s | 3.8 s, and 11.3 s at most | A round took 1.2 to 1.8 s |

I first suspected the emulated link, and then the scheduler. But every socket used Reno, which loses its window between bursts. Bare sockets showed the same: 2 MB every half second took 1.5 s with CUBIC, and 0.24 s with BBR.
The page was then held by the floor on background reads, since a bulk read takes in the overwritten values too.
Paced writes at the standby fell 9 MB behind once it served the probes. So they are not paced. The price is that a first copy competes with the standby's reads.

**The target of 2 s at the Slice's 20,000 writes a second is not shown.** That rig needs 24 cores for its two clusters. On eight, before these changes, the mirror copied about 1,000 keys a second at that rate, and never caught up.

The last row in full. Two clusters of three nodes, the mirror and the load shared eight cores of an AMD EPYC. The link had an 80 ms round trip. The load was 5,000 writes of 1 KB a second on Zipf keys, and no reads.

| | Median | Most |
|---|---|---|
| From a write's acknowledgement until the standby shows it, in 21 probes | 1.7 s | 3.5 s |
| The lag that the mirror prints, which is that of its worst partition | 3.8 s | 11.3 s |
| Writes stopped by a switch, in one run | 1.9 s | |

```
SHARDS=1 PARTITIONS=512 LOAD_SECONDS=40 bench/standby /tmp/standby-run --rate 5000 --write-share 1
```

### Against the roofline

A round is four round trips: the partner's list, the source's page, the confirmation, and reads of keys that changed meanwhile. A write that just misses one waits for two, so the worst lag can't be under 0.64 s.
A page holds 4 MiB, so one source gives at most 13 MB/s. One bare connection carried 23 MB/s over the rig's link.

The load is as above, but each process now has a core of its own, so these rows don't compare exactly with those. Each figure is one run of 25 s.

| Change | Probes, median | The worst partition, median | At most |
|---|---|---|---|
| Cached values are copied as they are listed, and read again without paying for the disk. A long round has no pause after it. The floor follows the writes. These were not measured apart | 1.16, 0.92 s | 2.38, 1.55 s | 8.66, 2.61 s |
| Also, a far partition that keeps up takes its source from all three replicas, and leaves that group only after eight short passes | 0.45 s | 0.71 s | 1.02 s |

In the first row a round took 0.9 to 1.4 s: 0.14 for the list, 0.5 for the page, 0.2 for the confirmation and 0.3 for some 170 single reads. The standby then wrote it in 0.13 s.
Pages were full. A partition that found no room joined the backlog, whose stride starts at 1,024 entries, and took 3 s to return. That probably explains the spikes.
More sources had made [backups](backups-on-the-feed.md) slower, since they split the reads of a log. Fresh values are cached, so that does not apply here.

The second row is a few lines in `Track`. It came too late for the fault tests, and is not in the release.

## What the fault tests found

None lost a write in a switch. All were on the way back, or in a command that was interrupted.

- `rejoin` read from the mirror's cursor, though a partition that awaits its sweep lacks deletes from before that. Its file said nothing of them. Those partitions are now listed in full.
- Both status commands showed the highest gate, so half a closing passed for a whole one. `rejoin` then waited for ever.
- The old mirror renewed its hold after a switch. My first cure dropped the hold of any mirror whose source was a standby of the other. That also struck the new mirror, if it started during the switch.

## What is left

- The second row above, and then a run at 20,000 writes a second.
- Keys that were written again are read singly, on a connection that still uses Reno.
- `--verify` starts a new reader for each group of partitions, and each takes about 16 rounds to grow its stride. Over 80 ms that is 3 to 4 s a group.
- A reader has 16 rounds under way at most, which is too few for the shards of a large cluster over a long link.
- The way back after a switch could start from a cursor, if a closed replica refused proposals.
- A mirror has one loop. Terms by range of slots would let several share a standby.

# What holds a rebuild back

This follows up the misses of [dense nodes](dense-nodes.md) and [making copies cheap](cheap-copying.md). It led to no change in the nodes.
Each figure is from one run, on a busy virtual machine unless it says otherwise. Nodes had two cores and two shards each.

## The failed requests came from a lack of CPU

A rebuild of 25 million keys had failed 398,611 requests as overloaded. We suspected the collector, or work that grows with the keys. Its logs point elsewhere:

- A second benchmark started nodes on three of the same cores at about second 437, and began its bulk load at about second 530. Failures began at second 420, and 94% of them came after 530.
- The two sources then ran a twentieth of their timers over 25 ms late, though they used only 0.86 of their four cores. Background slices had under a sixth of their loops' time.
- One source had refused 356 reads by second 612. The client refused nearly all of them, as it should when its queue can't meet the deadline.

So we ran the two suspects apart, with `bench rebuild --value-bytes 32` and one client:

| Keys | Operations a second | What ran | Failed requests |
|---|---|---|---|
| 2 million | 15,000 | Twelve busy processes on each node's core, with all three nodes up | 34,015 in 10 s, with the same message |
| The same run | | Those processes, with a node dead or starting | 371,460 in 30 s |
| The same run | | The rest of the rebuild, once they had ended | 0 |
| 2 million | 15,000 | All of `bench dense`, with no busy processes | 0 |
| 6 million | 30,000 | A rebuild alone | 0 in the 40 s that were reported, of its 42 |

No answer was wrong, but the last run was cut off before its final check. The client of the first also stalled while the nodes were starved, and said so in some refusals.
None shows that a rebuild of 25 million keys fails nothing. They show that starved nodes are enough to fail as many.

## The pace is still missed

The aim is 450 MB/s and a million small keys a second, inside the read objective. A quiet machine gave 90 MB/s, with a p99 of 5.2 to 7.8 ms. These limits lie behind each other:

| Limit | Evidence |
|---|---|
| A source stays at its floor once clients report over 3 ms, or 2% of disk reads take over 2 ms | With 6 million keys, 99% of a source's slices ran at the floor, at 9 MB/s. Its clients had reported 3 to 4 ms before the rebuild. The new node took 220,000 keys a second |
| The two that are left take all reads | On the quiet machine they used 5.9 of their eight cores. Copying stops growing when a loop is 60% busy |
| Only half of each source's shards ship | One loop had 50% of a core and the other 29%. The busier one sets the pace. Using all would read each log twice |
| The new node counts as serving from its first whole partition | Its cold loops lag, so the rest is then copied at the floor. In the run of 25 million keys that began with under a tenth copied |
| The new process is cold | In earlier runs with no pacing at all, four cores took 169 MB/s and 407,000 small keys a second. So better pacing would probably not be enough |

The tail has a cause that no pace mends. The new node gives no vote, so a read whose two replies differ needs a write-back, which waits for a commit. On the quiet machine there were 4.6 for 100 reads.
By reading, clients also send a fortieth of their slots to a replica that is catching up, and a crowd's clients are each too quiet to remember its refusals. Neither share of the p99 was measured.

| Design | Verdict |
|---|---|
| No pacing on a node that serves nobody, and none of copying on the sources | Tried in 952b6846. It gave 36 MB/s and refused 10 writes, while the host withheld a fifth of the cores. In the next turn the usual pacing had not ended after 75 s, where this took 47 |
| Copying yields only to a blocked disk, to dropped hedges and to busy loops, at 60% or 80% | Built in the same commit, and **not measured**. Five arms passed their time limit on the quiet machine, and our script printed only at its end |
| A higher floor for shipped values, which cost an eighth of fetched ones | Not built. A floor can't back off from a full link |

We kept the pacing. `lost` meets the objective by 0.2 ms, and no variant had been run through it. `bench/pace-trial` in that commit is where to go on.

## A restart is not yet shown

A node of four cores with 100 million keys has 25 million in each shard. We opened one such store by itself, with the nodes' present JVM options.

| Keys | Runs | Collector | The loop's CPU, s | Time, s |
|---|---|---|---|---|
| 25 million, [before](dense-nodes.md#opening) | 270 | ZGC | 20 | 21 |
| 25 million, two openings | 34 | G1 | 10.5, 10.0 | 27, 24 |
| 10 million, under a profiler | 37 | G1 | 5.7 | 7.1 |

The folders differ, so this doesn't show that G1 halved the cost. In the second row the machine's load average was over 100, and we did not tell the wait for a core from that for the disk.
The profile is still flat: two fifths go to the index, a fifth to prefetching and a sixth to decoding. We guessed that tables which are taken in a burst miss their huge pages, but over 90% of the memory had them.
Decoding on another thread was not built, since every core is opening a shard.

A node with few keys votes after 10 s on a quiet machine, and took 17 s here. So we expect 20 to 30 s at 100 million keys, against the aim of 30. **That is an estimate.**
Three such nodes need about 120 GB, and at the rates seen here over 20 minutes to fill. The rig now keeps up to 4,096 small writes in flight, not 1,024. That loaded 2 million keys in 27 s, against 42.

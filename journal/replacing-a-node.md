# Replacing a node while the disks are nearly full of clients' reads

## The rig

A crowd on eight cores can't reach a cap of 10,000 reads a second, so the cap came down to it (`--iops`). Three survivors then read about 2,300 of their 3,000 a second for clients, which is the stated fifth to spare.

```sh
bin/steadytail bench NAME --form short --time-scale 0.5 --cores 0-7 --nodes 4 --cores-per-node 1 --generator-cores 4 \
  --keys 500000 --rate 16000 --iops 3000 --distribution uniform --warm-up 15
```

The VM's host was noisy: calm windows had a p99 of 6 to 20 ms, and at times 65. So counts and failures mean something here, and tails only where they differ tenfold.
`pause`, `storm` and `rolling` failed no read at the first try. `lost` failed 2,792, and did not end.

## Three causes

One run each. Each row includes those above it.

| Build | Failed reads | Clients' reads that miss the cache | Disk reads for a copied value | Three copies in | Usual p99 while copying |
|---|---|---|---|---|---|
| As it was | 2,792 | 60% | 0.75 | Over 270 s | 100 to 300 ms |
| Keys stay at their readers (27d1055) | 0 | 52% | 0.73 | Over 220 s | 100 to 140 ms |
| Copies come from either peer's cache (c783f1c) | 0 | 53% | 0.45 | 169 s | 110 to 190 ms |
| A map costs a client only what changed (335bef8) | 0 | 50% | 0.47 | 127 s | 7 to 13 ms |

**The removal reshuffled the caches.** The failures came three seconds after `node remove`, not at the kill, and with repair hardly begun. My first guesses were that repair took too much, and that diverted
reads polluted the caches. But a slot's reader was `slot % voters`, and a removed member is no voter. So half of each partition's keys went to the other survivor, which had never read them. The same happened in the last step of every move.
The reader now goes by the three members' places.

**A copy read what the other peer had cached.** Each survivor caches other keys, and one source served a whole partition. Each batch now asks the other peers first, for cached values only.
Working out who caches a key would save a call, but this also finds recent writes, and needs no knowledge of the clients' choices. A source had also been charged a disk read for a cached value.

**Clients stalled on maps.** The p99 stayed over 100 ms in seconds when no disk read took 17. A profile put a third of the generator's time in taking in maps, five a second: rebuilding the voters of each degraded partition (13%), looking
into every other (10%) and the map's digest (7%). That is 0.7 ms for one client, and 45 ms for a generator's thread with 64 of them. Maps share unchanged placements, so a client now compares references, and makes a digest only when it sends one.

A cap on operations had also been learned as one on bytes, as low as 5 MB/s. Small operations now say nothing about bytes (0c02814). Its gain was not measured alone.

## Two cures that were not built

**Catch-up in log order.** It pays only if enough of the bytes read are wanted. Under the Slice's caps an operation is worth 6 KB. A source sends a fifth of its keys, from a log that is 55% live, so it would read 9 KB for each
value of 1 KB, against 3 KB's worth now (0.47 operations). At 60 nodes it is 36 KB. Even that needs all partitions to advance together: 64 MB of read-ahead makes it 56 KB. Small values are [another matter](small-values.md), and are read so.

**A second warm copy.** With uniform keys the hit ratio is the cache's size over the keys that are read here, as long as all that it holds is read here. A standby copy is read only if one certain peer fails, so it can only
lower the ratio, before a failure and after. With Zipf keys a survivor caches the hot keys at their first miss. It then made about 1,000 disk reads a second against 600 in calm, at 6,000 value reads against 4,500, which is a tenth of the Slice's cap.

## Every run with uniform keys

| Scenario | Failed reads, each run | Also |
|---|---|---|
| `pause` | 0, 0 | Whole 9 s after the black hole |
| `storm` | 0, 0 | Votes after 23 and **44 s**, of which 14 and 28 were the start. Whole after 48 and 77 s; moved 1.04 and 1.09 times |
| `rolling` | 0, 0, 0 | |
| `lost`, with all the cures | 0, **3,199**, 0 | 127 s; stopped after a minute; **not done after 195 s** |

The first run of each but `lost` is from before the cures. No run met the read objective, and nor did its calm windows.

**The two misses of `lost`** came when the VM had slowed: an operation cost 183 µs against 120 to 140, so the three cores were 97% busy. In the one that failed reads, a node that `rolling` had just restarted served 1,050 values a second
of its 3,330, and the other disks were at 2,300 to 2,700 reads before the kill. So the fifth to spare was gone. The likely mechanism is that clients leave a slot's reader when its loop is late, and each such read then misses another's cache.
The cure to try is to count the other replica's disk in the cost of leaving. It was not built.

The scheduler also lets urgent work fill a disk to 90%, where a cap of 300 operations in 100 ms is met by chance every few seconds. The deadline and the tail pull against each other there.
The seconds of the removal had a p99 of 160 to 200 ms. 98cc47a made a client's part in them cheaper, and that window did not improve. The command's JVM then starts on the generator's cores, which was not ruled out.

## Zipf keys

One-core nodes with a crowd. *Shared* is 12 cores of a 32-core machine whose other cores built and tested. No request failed outside a spike, and no answer was wrong.

| Scenario | Where | Windows met | Worst p99 / p999 | Also |
|---|---|---|---|---|
| `peak`, four nodes, 24,000 ops/s | Shared | 1 of 6 | 12.1 / 24 | Votes in 23 s, moved 0.95 times. The survivors' cores were nearly full, and the capacity of 30,000 was assumed |
| `peak`, 20,000 ops/s | The VM | 0 of 10 | 85 / 142 | Votes in 37 s |
| `lost`, 14,000 ops/s | The VM | 0 of 9 | 198 / 313 | Three copies in 66 s |
| `hotkey`, 20,000 ops/s and 8,333 reads a second on one key | Shared | 2 of 4 | 6.2 / 13 | The probe stalled for 17 and 7 ms in the two misses |
| `hotkey`, 14,000 ops/s | The VM | 0 of 4 | 62 / 100 | |
| `spike` from 12,000 to 120,000 ops/s, Java only | Shared | 1 of 3 runs | 3.5, 6.7 and 6.9 after it | Every request succeeded again, in 717 MiB. The host withheld 1.5 to 1.8 cores in the two misses |

Three more runs of `spike` let the generator share the nodes' cores by mistake, and had 3.7, 3.3 and 5.9. None of these rigs is quiet enough to judge 5 ms, which needs the Slice.

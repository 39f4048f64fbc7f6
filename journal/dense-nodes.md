# Dense nodes

[What holds a rebuild back](rebuild-limits.md) has the cause of the failed requests, and newer times for opening.

## The problem

We had shown 6 million keys and 6 GB on a node. Real fleets hold 100 million keys and up to 2 TB. By reading, five things grew with the data:

- Every tick went through all segments several times, and compared the folder's listing with them.
- Every save of the manifest wrote all of it, twice.
- Cleaning walked the whole index for each 200,000 values, and the scrub and the refill for each 50,000.
- A scrub began again at each start.
- The twice-daily comparison listed every key. [Digests](repair-digests.md) had already cured that. By arithmetic, 2 billion keys now take about 16 GB of sums a day, plus the calls' headers, where they took 1.1 TB.

Loading 25 million keys showed a sixth, which was the worst: see [the restart](#a-restart-listed-everything).

## The segments

Totals follow each change. Settled segments lie in 64 bands by how full they are, oldest first, so picking victims merges the bands' heads. Empty and suspect ones have sets of their own.
The folder is checked 128 segments at a time, and listed less often the larger it is. Blank files are counted by size, since trimming them was quadratic.

Larger segments would only have divided the cost by four, and would make a full disk harder to clean.

## The manifest

| Option | Verdict |
|---|---|
| A log of edits, as in LevelDB | It must be rolled over, which needs room on a full disk, and a torn tail must be told from damage once more. Not built |
| A second pair of files for the segments | Two things that must change together. Not built |
| **Edit the same two copies in place** | Built. Rows come first and never shift, so a save writes a few blocks. One checksum still covers everything, so the argument for crashes is the old one |

Whole rewrites had also mended a rotten copy every few seconds. So each save writes four more blocks in turn. The checksum still grows with the table, at some microseconds for a thousand segments.

`bench/loop-tasks` runs a real store on made-up segments for 25 s of simulated time, under 20 MB/s of writes. Each task counts with its least CPU time in three identical runs, on a virtual machine.

| A shard of a 2 TB node | Segments | Longest task, before | After | Tasks of 1 ms, before | After |
|---|---|---|---|---|---|
| One of 16 (`125 16384`) | 12,845 | 4.7 ms | 0.39 | 95 | 0 |
| One of 4 (`500 60000`) | 51,383 | 16.9 ms | 0.41 | 676 | 0 |

That is with a cache of 4 MiB. With 256 MiB, the new code had 0 to 6 tasks of 1 ms or more, up to 8 ms. Those that I traced were adding to a growing cache, about once for each 2 MiB, and one searched the folder's listing at a start, which is mended.
Probably the loop outruns the thread that takes huge pages, since simulated time fills the cache at gigabytes a second. I did not prove that.

## Finding a segment's live values

| Option | Verdict |
|---|---|
| Keys in cold segments, and read the victim | Reads what the cache has, and looks up every dead value. Old and damaged segments would still need the walk. Not built |
| A list of tags at each segment's end | The same lookups, a new format, and the walk as a second path. Not built |
| Such lists in memory | A tenth more index. Not built |
| **Let a survey find a sixteenth of the index** | Built. It still walks the index, in slices, but that costs each value the same at any size. A value takes 8 bytes in a survey, where it took 24 |

Small values showed another waste: up to six windows shared a stretch of the file, and each read all of it. Stretches now shrink with the values.
Then cleaning began to copy values straight from the disk's buffer, and to check only the sectors that hold live ones.

The loop's CPU for each moved value, in µs, on made-up segments with nothing cached. Two runs each:

| | 24 million values of 100 bytes | 3.8 million of 1 KB |
|---|---|---|
| Before | 3.35, 3.54 | 2.60, 2.18 |
| Larger surveys and shorter stretches | 1.09, 0.96 | 2.24, 2.34 |
| And copying in place | 1.08, 0.93 | 1.69, 1.51 |

Cleaning of cached values was not measured again. On a small cached store, it and the writing of runs were 5.5% of a node's profile, spread thinly.

## A restart listed everything

After a bulk load, a node that was down for ten seconds listed 54 to 88 million keys before it voted.
The load had pushed routine repair past what a digest holds, so it listed every key, at its lowest floor, and fell further behind. Cursors were also saved only every fourth round, and rounds now took minutes.
A backlog of listings now counts as debt, and cursors are saved by time. I did not measure the two apart.

`bench dense --form short`, with one client at 15,000 ops/s and 512 partitions, one run each. Other work kept the 32 cores at a load average of 50 to 230, and the noise probe often stalled for over 20 ms. **So the counts hold, but the times prove little and the tails nothing.**

| Build | Keys of 32 bytes | Shards | Keys listed after the restart | Voted after |
|---|---|---|---|---|
| Before | 25 million | 1 | 54 million | 220 s |
| The engine's changes | 32 million | 2 | 88 million | 190 s |
| And repair's | 25 million | 2 | 0.9 million | 63 s, of which 50 passed before it served |

None of the three rebuilds ended: I stopped the first, and the others passed the rig's 330 s, at about 100,000 and 50,000 keys a second. In the last, 260,337 reads and 138,274 writes failed, and the reasons printed were all overload.
The probe stalled for up to 700 ms then, and a second run of mine shared three of its nodes' cores, so the cause is open. That run had no wrong answer, and 200,000 keys read back right.

The second run had 3 million values of 1 KB. Its node voted after 24 s and was rebuilt in 164 s, with no failed request or wrong answer. No window of either run met the read objective.

A key with a value of 32 bytes takes 250 bytes of disk: its log, its runs, and a reserve of blank files. So three nodes of 100 million need about 90 GB at the peak of a merge, which this machine did not have.

## Opening

Loading 25 million keys takes a shard 20 s of CPU. The profile is flat.

- I guessed that a type switch and byte-wise varints were a quarter of it. Removing both gained nothing (19.7 s and 19.9), so they stay.
- Reading eight blocks ahead took the wait for this fast disk from 1.1 s to 0.6. It stays for slower disks, where it was not measured.

## What is left

- A run with 100 million keys on a quiet machine.
- Refilling the cache with small values is slow: about 11 µs of a busy loop for each value kept.
- A start rewrites the reserve, 65 bytes a key. Listing sound blank files in the manifest would spare that.
- Runs are merged at least every 256 flushes, so a merge's cost for each write still grows with the keys.
- Loading the newest runs first would skip the entries that later ones replace.

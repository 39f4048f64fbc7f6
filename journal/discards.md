# Deleting files stalled the disk

## The problem

At about 500,000 ops/s on the Side-by-side rig, write p99 was 12 to 23 ms, against 9 to 10 with 0.1.0, and the noise probe flagged half of the
windows. The suspects were the changes of [writing once](writing-once.md): appends to cold files, with a journal commit for each sync, and commits that end at a block.

Appends as such were a wrong guess. The file system here has no journal. A build that logged every write over 10 ms, and switched cold files back to
prewritten ones in mid-run, had as many slow commits afterwards, on prewritten files, in all twelve shards at once.

A script that read `/sys/block/vda/stat` every 2 ms found gaps in which the disk finished no flush, and nearly each ended with a discard.
The disk is mounted with `discard`. Freeing a file took about 1 ms a MiB, or 2.5 ms for a small run, and the virtual disk did nothing else meanwhile.

The store deleted far more than it had to:

- Cleaning frees files in rounds. Spare ones beyond a tenth of the data were deleted at the next tick, and a second later cleaning or the log needed a new file.
  That was 28 MB a second, with the size of the store unchanged.
- Each merge deletes some sixty runs, and shards that fill alike merge together. One such burst was 594 files and 1.5 s of discards.

0.1.0 has the same two rules, and was not traced. So how much of the difference was a regression, and how much the higher rate, is not known.

## Options

| Option | Verdict |
|---|---|
| Prewrite cold files again | Tried for 20 s, as above. It deleted about as much |
| Mount without `discard` | Not the product's to choose |
| Recycle runs too | Not built. Their sizes vary a hundredfold, and a reused file would need a stamp and a true length |
| Keep a surplus of spare files for 20 s before deleting it | Built. A steady load then finds its pool and stays there |
| Unlink at once, then truncate 1 MiB at a time, resting 20 times as long as each step took | Built. The rests cost nothing on a disk that frees quickly |

## Result

`bench capacity --no-search --rate 500000`, 80 s of each, one run each in turn, 32 EPYC cores, Linux 7.3. Both are fa83151 with logging, and with the cures of 23c55b8 behind a switch.

| | As it was | Both cures |
|---|---|---|
| Log deleted, MiB | 2,212 | 209 |
| Runs deleted | 1,003 | 1,004 |
| Time in discards | 6.9 s | 2.3 s |
| Gaps over 12 ms with no flush finished | 21, of which 19 with a discard | 0 |
| Commits over 10 ms | 750 | 23 |
| The noise probe's worst, by window, ms | 7.4 to 22.5 | 4.0 to 8.9 |
| Folder over live data | 1.82 to 1.86 | 1.86 to 1.90 |

The two cures were not measured apart. The loops were saturated in both runs, on a host that was slow that hour, so clients' tails say nothing.
Later, in a window where they were not, write p99 at 500,000 ops/s was 8.0 ms.

The price is 0.05 of the data in spare files. Space also comes back more slowly: at 1 ms a MiB, that is 50 MB a second for a shard.

# Holding each background read to the disk's limit

**Verdict: kept.** With uniform keys, a lost node missed one window of 12, with a p99 of 5.4 ms. Before, it missed four of about ten, with up to 7.0. Three copies take 104 s, not 76. Those are single runs.
A background read starts only while a model of the disk, at 93% of the learned limit, is idle.
On the model, read p99 falls from over 50 ms to under 5 where slices are large or misstate their cost.

## The problem

`bench lost --distribution uniform --keys 1000000` missed its windows while it copied. Clients took 8,000 to 9,000 of a disk's 10,000 reads a second, and background work 900 to 1,500. Two errors added up:

- Cleaning declares one read for a window, which is then read in pieces of 64 KiB. So its 300 to 400 reads a second were hardly counted.
- Cleaning's urgency earned a share of the limit for all floors together, and copying took it. On the model that is 1,028 reads a second, where the manual promised 300.

So reads are now counted as they are submitted, and compaction's share is its own. The first draft (bdfae24b) had one share for both, and so kept the second error. It also obeyed a limit that was met only once, and noisy machines show false ones.

## On the Slice

One run each, with counters (`bench/pace-trial` in 8343ba22c).

| | Read p99 by window while copying, ms | Three copies | Busiest disk's reads a second: clients, cleaning, copying | Host withheld |
|---|---|---|---|---|
| Before | 5.5, 4.9, 5.2, 4.9, 6.2, 7.0, 4.3 | 76 s | 8,900, 350, 650 | 0.05 cores |
| After | 5.4, 4.0, 3.8, 3.5, 4.1, 3.4, 3.2, 3.3, 3.0, 3.0 | 104 s | Not kept | A quiet host |
| After, on a noisy host | 11, 12, 5.4, 11, 6.6, 6.6, 3.7, 4.0, 6.4, 3.8, 4.5, 9.9, 3.1, 3.3, 3.7 | 159 s | 9,250, 400, 330 | 0.5 |

The noisy host's disk was slow in 72% of the windows before the kill. Both later runs also had the other changes to copying, and let loops be 80% busy.

## What is left

- The one miss is as the copying begins, probably when the limit is first met.
- With two million uniform keys, three copies will probably take over three minutes.
- Clients alone take 89 to 93% of the busiest disk, and 80% of the idlest. A move could choose its source by that.
- Cleaning in larger pieces would free up to 3% of the reads, which is as much as copying gets.
- A test of the limit still fills the disk, every 30 s while work is urgent. One node also learned 8,300 for 10,000.

# Many writes at once to large hashes are refused as busy (open)

**Found by** an engineer (a model), in the control of [another case](conditional-writes-keep-every-value-read.md).

**How it shows.** A Java client sends one `HSET` to each of 1,000 hashes of 300 KB at once, with a timeout of 120 s and no fault. About 460 are saved, and the rest are refused because the replicas are busy. 0.5.0 saves all.

The cause is not traced, no fix has been tried, and there is no test yet.

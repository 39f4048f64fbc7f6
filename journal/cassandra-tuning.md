# Giving Cassandra its best chance

A first tuning (group commit, trie memtables, BTI, G1, few threads) had held 35,000 ops/s between memtable flushes, and left some ideas
untried. We tried each once, at 25,000 ops/s with `bench side-by-side --via cassandra`. Two clusters shared a 32-core VM and its disk, and
the runs were cut off after 5 to 11 windows, so only large differences mean anything.

| Round | Change | Read p99 by window, ms | Outlier |
|---|---|---|---|
| 1 | None | 5.8 to 13.0 | 647 |
| 1 | ZGC (`--set collector=zgc`) | 5.3 to 6.4 | 360 |
| 2 | 256 MiB of memtables (`--set memtable_mib=256`) | 13.6 to 81 | none |
| 2 | The driver hedges after 3 ms (`--driver-hedge-millis 3`) | 387 to 799, then timeouts | |
| 3 | Blocking read repair (`--blocking-repair`) | 7.6 to 18.4 | 500 |
| 3 | The coordinator retries after 2 ms (`--speculative-retry 2ms`) | 6.1 to 14.1 | 647 |

The host was short of CPU in rounds 2 and 3. No window met the objective, so the defaults stayed. The outliers are probably flushes: they
came with either collector, and not with small memtables. Unbudgeted hedging in the driver collapsed the cluster, which is the failure that our hedge budget exists for.

A quicker failure detector (`--set phi=5`), with more threads and the dynamic snitch, still gave p99 88 ms and 48 failed reads
when a node was killed at 12,000 ops/s. It had no control run.

One capacity search gave 6,639 ops/s. It ran beside a second cluster on a starved host, and p99 fell from 6.7 to 2.9 ms between two trials at nearly the same rate, so
we discarded it. Alone on the VM, Cassandra held 18,424 for 30 s. We could not reproduce 35,000, and quote the ratio against both.

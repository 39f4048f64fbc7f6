# The value cache

## The problem

The cache holds a quarter of the data, and every miss is a disk read under a cap. The first version was one ring with a clock hand (commit 103052a). With Zipf reads and uniform writes it missed 20% of reads, where a cache that knew the popular keys would miss 10.3%. Writes that nobody read were turning the ring.

## Options

A throwaway simulation: 1 million keys, room for a quarter, Zipf 0.99 reads, three writes to five reads, 24 million operations. Misses in percent, over the second half:

| Policy | Zipf writes | Uniform writes | Uniform writes; a quarter of reads are of recent writes | The popular keys move every 3 million operations |
|---|---|---|---|---|
| One clock, up to 3 hits remembered | 13.8 | 17.7 | 14.8 | 17.1 |
| One clock, up to 7 | 13.7 | 17.4 | 14.6 | 17.2 |
| One clock; writes don't fill it | 13.3 | 13.3 | 27.6 | 18.2 |
| 10% on probation | 12.3 | 14.6 | 13.0 | 20.7 |
| 10% on probation; a missed read skips it | 13.5 | 13.8 | 12.5 | 17.4 |
| 10% on probation; a second miss skips it | 12.7 | 12.9 | 12.4 | 18.5 |
| 5% on probation; a second miss skips it; up to 7 hits | 12.5 | 12.6 | 12.0 | 18.5 |

Not filling the cache on writes is the simplest cure, and nearly doubles the misses for state that is written and then read, which is the customer's traffic.

## The choice

The last row, with a sixteenth on probation (commit b8653ac replaced the single ring). S3-FIFO needs a list of recently evicted keys; here that is one bit in the index entry. It follows a moving hot spot a little worse.

Values lie end to end in the rings, so there are no size classes to go stale when value sizes change. An overwrite of about the same length happens in place, or hot keys would fill the ring with dead copies.

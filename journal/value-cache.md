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

## Three caches, three sets of keys

A key's value is read from one replica, but a put reaches all three, and each cached it. So two thirds of what puts left in a cache was never read there. Probation hid that
only once the cache was full: whatever came first kept its place until misses pushed it out, one at a time.

A throwaway program drove the real index with one Slice node's share of the traffic, after a load of all keys: 2 million keys, room for a quarter, 96% of a key's reads at its preferred replica.
At 300 s a peer fails, which sends the node the reads of a tenth of its other keys. Disk reads a second:

| Traffic | Puts of other replicas' keys are | First 30 s | 100 to 240 s | 240 to 300 s | The 2 s after the failure |
|---|---|---|---|---|---|
| Zipf | cached alike | 3,363 | 1,688 | 1,338 | 2,021 |
| | not cached | 1,342 | 887 | 804 | 1,745 |
| | guests | 2,069 | 1,093 | 881 | 1,729 |
| Uniform writes; a quarter of reads are of recent writes | cached alike | 3,485 | 1,457 | 1,052 | 2,134 |
| | not cached | 1,283 | 884 | 823 | 2,285 |
| | guests | 2,028 | 995 | 912 | 2,285 |
| Uniform | cached alike | 11,742 | 5,271 | 5,261 | 8,318 |
| | not cached | 4,784 | 4,861 | 4,871 | 8,018 |
| | guests | 7,306 | 5,023 | 5,036 | 8,143 |

A *guest* is cached while there is room, and gives its place to any other value unless it has been read. The fear was a colder fallback, and only the recent writes show one, by 7%.

Not caching them at all is better in this table, because guests are pushed out only until three quarters of the cache is in use. Guests were chosen for what the table leaves out: a cache that holds all
the data would be two thirds empty, and cold at a failure, and so would it be for a client that reads from another replica.

## Copies from peers

A rebuilt node had all the data pass through it, and then started with an empty cache, because background work must not evict. But filling empty room evicts nothing. Now a fetched value is
cached if its key is read here, and the cache is under three quarters full. It enters as a guest (6b67bb7).

On the Side-by-side rig at 420,000 ops/s, one run each, the rebuilt node made 12,300 disk reads a second just after it was whole, and 5,600 twenty seconds later. With the change it made 520 and 310.
That disk was too quick for the tail to show it. A Slice node's cap is 10,000.

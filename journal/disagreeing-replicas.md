# Reading a key that replicas disagree on

## The problem

A write reaches three disks at different moments. On a key with a fifth of the traffic at 40,000 ops/s, about a tenth of
all reads, so up to half of that key's, got two different versions. Taking the median of three is not enough by itself: the
median's holder has often moved on by the time it is asked for the value.

So a read keeps each replica's lowest and highest version, and may return any version between the second lowest of the
first and the second highest of the second. That range only widens. Once the read has two values that are not too old,
the older one is safe, however fast the key moves. The simulator later found one exception, for an expiry's tombstone (37830c9).

## What was compared

Three nodes on five cores of an 8-core virtual machine, `bench load --keys 20000 --rate 40000 --hot-share 0.2`, two
10-second runs each. Times are in ms. Extra requests are per 100 reads, and leave out hedges.

| | Hot key p50 | Other keys p50 | Hot key p99 | Other keys p99 | Third replies | Value refetches | Write-backs | All extra |
|---|---|---|---|---|---|---|---|---|
| Median | 0.59, 0.62 | 0.50, 0.53 | 3.3, 3.3 | 2.5, 2.4 | 10.2, 9.2 | 1.6, 1.1 | 0.9, 0.6 | 12.7, 10.9 |
| Median, asking all three at once for keys in flux | 0.65, 0.58 | 0.58, 0.53 | 4.1, 4.1 | 3.3, 3.5 | 18.0, 17.2 | 4.1, 3.6 | 0.9, 0.7 | 23.0, 21.5 |
| Write back at once | 0.57, 0.56 | 0.44, 0.44 | 3.7, 3.2 | 2.4, 2.0 | 0 | 4.9, 4.8 | 9.7, 9.5 | 14.6, 14.3 |

The write-back runs came a few minutes after the others, so compare the hot key with the other keys of the same run. It is
17% slower at p50 with the median, 12% with three at once, and 28% with write-back. At 30,000 ops/s on a crowded machine
with slower syncs, it was 15%, 11% and 45%. Asking all three for the *value* there cut it to 4%, for 1.3 value requests a read.

Write-back did better than expected. The write is nearly always on its way already, so it costs only the rest of a sync.
But that wait grows with the disk's trouble, and the median's does not.

## Chosen

The median, with write-back when the third replica is late. Asking three at once, which the first plan suggested, doubles the
extra requests on the three hottest shards for a twentieth of p50. It was removed in b9267ca, and write-back-first in ce2b86d.

The third replica is asked for its value too, which usually saves a round, and makes 1.11 value requests a read in these
runs. When disks are short it is asked only for its version, and a key in flux gets its versions before any value. A Zipf
brownout then made 1.045. That was a short form, and the full one needed [a budget](hedging.md#one-budget-for-extra-values).

Not built: caching values by version in the client. Sharing requests among reads of one key was left out too, on the guess
that no coordinator in a fleet sees much of a key's traffic. [The fleet](fleet.md) showed that guess wrong.
At 500,000 ops/s the hot keys set the p99, and asking all three [came back](capacity.md#uniform-keys-beat-zipf) for shared reads.

## Later: no third round

On busy nodes a round takes half of the time between commits, so the third replica has often moved past both others. The read then needed a third round for the median's value.
With Zipf keys that was 0.5 to 1.3% of all reads, just enough to set the p99. So for a key in flux whose value came from the older replica, the newer is now asked for its value along with the third.

| Three one-core nodes, variants in turn, median second | Read p99 before, ms | After | Server CPU |
|---|---|---|---|
| 256 clients, 60,000 ops/s | 4.8 | 4.6 | +2% |
| 256 clients, 72,000 | 8.4 | 7.4 | +1% |
| One client, 240,000 | 8.1 | 6.8 | No more |

Two other runs were spoiled, one by stalls of the host and one by full cores. The second had 10.7 before and 14.7 after, so this is likely and not proven. It costs two or three more values for 100 reads.

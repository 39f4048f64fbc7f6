# Routine repair without listing

This was taken out again, since [crafted keys could fool it](bugs/crafted-keys-fool-repair.md). [Digests](repair-digests.md) replace it.

## The problem

Every 3 s each replica asked both peers what had changed. So every write was listed six times: encoded, decoded and looked up. One run at 500,000 ops/s listed 12.2 million keys to fetch 205,
which was 0.5 of its 12.5 µs an operation.

The listing does three other jobs, which any cure has to keep. It moves the cursor, which bounds a catch-up, proves a purge and shows a rollback. It completes a seal. And it carries the standing.

## Options

All rest on a fingerprint: a sum over a partition's keys and versions, which the index keeps up to date. The trouble with any of them is writes in flight. At 80 writes a second in a partition, and 4 ms
between one replica's commit and another's, about a quarter of all comparisons would differ for no reason.

| Option | Verdict |
|---|---|
| List a hash of each change, not the key | Fewer bytes, but still a lookup at both ends for each write |
| A fingerprint for each of 64 buckets, and a listing of those that differ | Holds up at any rate. But each write touches one more cache line, and the source still walks all its changes |
| The source keeps its last fingerprints, and lists from the one that the caller names | One call. It needs a ring for each partition, which a hot one overruns |
| Sum only the versions older than a moment | An overwrite in flight takes an old version out of the sum, so it differs all the same |
| **Compare up to three times, 2 ms apart, and then list** | Built. The engine keeps one number for each partition |

The first four were weighed on paper. Each try compares the peer's fingerprint with two of our own, from when we asked and from when it answered. Either proves that we durably hold all that the peer did
at its head, so the cursor moves there. The twice-daily rescan is skipped on a match too.

## Result

Profile of one node, a dense client at 70,000 ops/s on three nodes of one core, 2,048 partitions, two runs of each in turn on a shared machine. The share is of all samples but the compiler's.

| | Before fc331f8 | With it |
|---|---|---|
| Share of the CPU in repair and peers' messages | 9.7%, 8.7% | 4.6%, 5.2% |

The whole node's CPU an operation varied by more than that between runs. In `writesThatReachedEveryReplicaAreNotListed`, a replica lists under 50 keys for 500 writes, where listing every change would name 1,000.

What is left does not grow with the writes. It is 1,365 calls made and as many answered each second by a node that holds all 2,048 partitions, at about 27 µs a pair, mostly cache misses on a partition's
own objects. That is 4% of one core. One message for a whole shard would remove it, but purges and seals go by each partition's standing.

## What it costs

- A partition that really differs pays two more calls and 4 ms before it lists. So does one whose keys expire all the time, since each replica makes its own tombstones, and one with many hundreds of writes a second.
- At first a seal compared too. Each try waits its turn at a busy peer, just when a seal is urgent, so a seal now lists at once.
- Two different copies have the same fingerprint once in 2^64 comparisons. A writer who crafts keys to that end can hide a missed write from repair, though not from a quorum read.

# Repair by digests

Most of the calls that this page leaves are now [skipped on equal sums](repair-sums.md).

## The problem

Since [crafted keys fooled the fingerprints](bugs/crafted-keys-fool-repair.md), each write was listed six times: encoded, decoded and looked up. That was 5.8% of a node's profile under a crowd.
The full comparison, twice a day, sent every key.

## The rule

A caller sends a *digest* of entries that it holds: a salt, and a sum of keyed hashes of keys and versions for each of up to 64 buckets. The source sums its own entries in the same way, and lists only the buckets that differ.
Equal sums mean that the caller holds those very versions, so its cursor may pass them. Unequal sums only cost a listing.

| | The caller sums | The source sums | If there are too many, or too many differ |
|---|---|---|---|
| Routine repair | Its changes since its last pull | Its changes past the cursor | It lists as before |
| Full comparison | Its next 768 keys, in the index's order | Its keys in that range | The caller asks for the whole partition |

The hash is Polymur, whose chance of a collision is bounded for any inputs that were chosen without the seed. The salt is drawn after the keys were written, so it need not be kept secret or saved.
It comes from the loop's generator, which is seeded securely but is not cryptographic. The bound is for one hash. For sums we rely on its final mixing, with no proof.

| Option | Verdict |
|---|---|
| Sums that the index keeps up to date, under a shared secret | No walk at all. But two hashes in each put, one for each key at a start, a secret to agree on, and a walk of everything when it changes. Not built |
| A ring of recent changes' hashes | Memory for each write, and a hot partition overruns it. Not built |
| One sum, and up to three tries, [as before](routine-repair.md) | A write in flight spoils the whole sum. Buckets make that cost about eight keys, with no further call |
| **A salt for each comparison** | Built. Both ends walk their changes, but it keeps no state and costs a start nothing |

## Result

It saves bytes, and almost no CPU. Cells are the share of repair and peers' messages in the profile of one-core nodes with 512 partitions, on a busy virtual machine. [Resting](resting-replicas.md) came in with it.

| Load | Listing | Digests |
|---|---|---|
| 256 clients, 45,000 ops/s, one run of each | 5.8% | 5.8% |
| One client, 120,000 ops/s, in turn within one run, twice each | 6.3% | 5.9% |

I had guessed that the keys were two thirds of the cost, and built this without checking. But a routine listing has only some dozens of keys, and the profile is spread thinly over the call itself:
two standings to build, encode, decode and learn, in code that runs too seldom to stay in the processor's caches. That is about 130 µs for a call made and one answered.

It stays for the bytes, which cross zones, and because the full comparison needs the same code. `RepairTest` checks that under a fifth of the changes are listed.

By arithmetic, a full comparison sends 512 bytes of sums and two standings for 768 keys, where it sent about 56 bytes for each key. That was not measured at scale.

## What is left

The calls themselves: two for each partition every 3 s on a shard that takes writes, each with two standings. One message with the digests of many partitions, and no standings, could let most of those rounds be skipped. That is where the 5% is.

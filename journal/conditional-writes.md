# Conditional writes on the replicas

## The problem

Without an atomic step on one key, a ride-matching example assigned 27 of 100 drivers twice, and django-redis counted 800 increments as 204.
Rules C1 to C10 ([the page](../docs/internals/conditional-writes.md)) were checked in a one-key model. This entry is about what the product has and the model lacks.

## Where a record lives

| Option | Verdict |
|---|---|
| In the key's own index entry | Every plain key pays for it, and every codec and merge changes |
| A table of its own, with its own catch-up | A second copy of cursors, fingerprints, rollback detection, healing and moves |
| **An ordinary entry of a hidden partition, in the same log and sequence** | Chosen. One cursor covers both, a crash keeps a prefix of both, and the ballot is the entry's version, so the store already keeps the higher |

Reads must know at once whether a key is pinned (C8), and purging whether a record is open (C10). The pin and the proposed version are in the record's
value, which may be on the disk. Keeping both in the index would cost 48 bytes a record. Loading them on demand would make scans, the expiry sweep and purging wait for the disk.
So the commit carries the record again, *spent*: without its value, and ranked one higher. An entry with no expiry is spent, and the expiry field of an open one says whether it pins.
That errs toward "open", for one round as a rule. It costs one more small entry in a commit that is synced anyway, and it frees the value's second copy at once.

An empty round whose promises already show an item past the record only commits those two. Otherwise a plain write of 4 MiB, too large for a record, would leave the record open for ever.

## Where the product departs from the model

| Change | Why | Why it is as safe |
|---|---|---|
| Ballots rank by fence before epoch | A forked map can make an epoch fall. A replica then takes a new fence | The model, changed in that one line, found nothing in 1,000,000 runs with all faults |
| A floor settles by one replica pulling both others, and then both pulling it | Each replica purges by itself, from what its peers show. None can see one peer's cursor into the other | All three then hold what any of them held, which is all that C9 needs |
| A sealed pair settles without the third | It already purges so | The third then finds that it missed a purge. It drops its records, and its keys at or below the settled floor that the pair lack |
| A sift drops all records, on nobody's word | The model discards the whole copy, which R11 forbids | The disk is known bad by then, so it counts as empty. No record holds an acknowledged write |
| A damaged disk drops its records too | A spent record could have lost its item, and would spread | The same |
| "No expiry tombstone since the promise" is counted for the partition | One counter, not a lookup in each put | It only refuses more pins, and only when a plain write races too |
| A read of a pinned key waits 10 ms before it starts an empty round, and abstains after 50 | The round is nearly always alive, and three replicas would outbid it | Waiting shows nothing |
| A key whose record is listed as lacking abstains until the replica is whole | The list of lacking keys holds counters, and results keep their base's counter | It only abstains longer |

The sealed read shortcut needed no change: a result is answered only once both of the pair hold it, and a hidden tombstone is no reply at all.

A result is not raised to the replicas' time, as a plain write is. It must rank directly after its base, or a plain write could fall between. So it doesn't outrank
a failed plain write, and the guarantees say so.

## What went wrong

- **The floor rose too early for its other users.** C9 raises it two eras before the purge. Sifting and `accept-loss` took it to mean "may have been deleted", and so dropped keys that no purge had touched.
  One seed in 6,000 with membership changes showed it. They now use the settled floor.
- **The check of an accepted loss** took a value for lost that an uncertain conditional write, still in an open record, rightly deleted afterwards. It now spares a key whose open record proposes a delete or an expiry.
- **A record takes a place in the index,** so with a full index a conditional write of a stored key hung until its timeout. The proposer now declines it at once.
- **After an upgrade** no key could be created conditionally for two eras, over two minutes, in a partition that had ever purged. That one purge now skips the eras' least length: on three real nodes, upgraded from ba88fb7, `SETNX` stopped failing 7 s after they served.
- **Receipts first kept no value over 256 bytes,** since every round writes them again. The guess was that repeats are rare. With slow replicas and 1 KB values, the fault checker saw one conditional write in 200
  end uncertain, and a `GETDEL` then lost its value. Memory at the proposer would not do, as a rival may finish its round. Receipts now keep the newest values, within a budget.
- **Scenarios that could not fail.** 300 seeds found only 14 of the first 38 breaks, and three were missed by the scenarios too. Two scripts crashed a client to stop its retries, which also dropped the
  repeat that they meant to deliver. Another waited less time than a blocked fetch takes to time out, so nothing was purged either way. Each break now fails a scenario, but for one that seeds find.

## Figures

| What | Result | How |
|---|---|---|
| 1,000 increments a second over many keys, beside 10,000 plain operations | p99 15.6 ms; 19.5 while a node dies; 50 while it returns. None failed | `bench conditional --form short --nodes 3 --cores-per-node 2 --generator-cores 2 --keys 50000 --rate 10000 --clients 16 --increments 1000` on one 8-core VM, at 4ec8170. The rig was short of CPU: plain reads had a p99 of 15 to 250 ms |
| One key, 256 Java clients | 7,197 a second, each counted once | The same run, with the generator's two cores 96% busy |
| One key, 256 Redis connections to one node | 17,352 a second, each counted once | `redis-benchmark -c 256 -n 100000 incr hot`, three nodes on 12 cores of a busy machine |
| What a plain read costs a replica | No more time, and the same 145 or 297 bytes of garbage | `ServingCost` before and after df525d0, three runs each. A read of a key that has not expired tests one more bit |

Whether 7f0ef57, which stops a round from waiting for a member that is starting, cures the 50 ms is not known. The one repeat of that run, at 11936da, lost 2 to 4.6 of its 8 cores
to steal, and missed every target for speed, plain reads' too. Every increment still counted once.

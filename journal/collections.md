# Hashes, sets and sorted sets as one value

**Problem.** Of 65 ordinary uses of common Redis libraries, 20 worked on 0.3.0. Live state is kept in hashes, and nearby drivers could not be found at all: 32 drivers who shared one JSON value managed 10 to 22 updates a second.

**Decision.** A collection is one item. A read of it is a quorum read, worked out at the coordinator. A change is a conditional write, run at the proposer. So it needs no new rule of replication, repair or expiry.

## Where the type lives

| Option | Verdict |
|---|---|
| A magic prefix in the value | Not built. Released stores may hold strings with any prefix |
| Spare bits of the version's step | Not built. It would travel everywhere for free, but versions would then be equal in order and unequal in bits |
| A bit of the index's shapes | A shape is a `short` with 15 bits in use |
| **The top byte of the value's length** | Chosen. It is zero in every released file, so strings keep their bytes. In the index it is in a wide entry, which a conditional write's result is anyway |

What failed: `Item`, `Entry` and `Held` kept constructors that default to a string. Two places went on using them, a vote and a promise, and each silently turned hashes into strings. The comparison with Valkey found both.
The simulator now compares types too, but a new path for values must still take care.

## The bytes

Rows lie in the order that commands list them, with a table of their starts and a second table in order of names ([formats](../docs/internals/formats.md#collections)). That costs 6 bytes a row.
Sorting a hash by name alone would save two, but Redis lists a small hash in order of insertion, and programs come to rely on that.

Commands edit an overlay, which is merged once for each request. On one shared core, in microseconds:

| | 1,000 drivers, 28 KB | 5,000 drivers, 140 KB |
|---|---|---|
| `ZSCORE` | 0.2 | 0.3 |
| One `GEOADD` | 8 to 26 | 42 to 70 |
| Twenty in one request | 48 to 61 | 73 to 120 |
| The 10 nearest within 2 km, measuring all in the squares that cover it | 110 to 119 | 557 to 651 |
| The same in growing circles (chosen) | 15 to 17 | 16 to 17 |

A command travels as its Redis words, and is parsed where it runs. A record and a codec for each of 58 commands would have been far more code, and Valkey's order of errors depends on what the key holds.

## Whole values against changes

One Java client sent 1,000 `GEOADD`s a second to one key for 10 s. Three nodes shared eight cores and a busy disk, at 7f17bd51. The bytes are those of all three, from `/proc/PID/io` and the loopback interface, in one run.

| Cell | Disk, MB/s | Network, MB/s | p50 and p99, ms |
|---|---|---|---|
| 5 drivers | 11.3 | 3.1 | 8.3, 19.0 |
| 1,000 | 52.2 | 41.7 | 7.8, 15.9 |
| 5,000 | 116.6 | 120.7 | 12.8, 26.9 |

Storing changes was not built. The cell of 5 is about as large as one round's changes, so it shows the best that design could do: 4.6 times fewer disk bytes and 13 times fewer network bytes at 1,000 drivers, with no gain in latency.
It would cost the rule that a value takes at most one disk read, and repair, cleaning and backup would all have to follow chains.
A cheaper first step is to keep storing whole values, and to send only the commands to an acceptor that has the base.

## `WATCH`

A watch is the version that a quorum read found, and the proposer compares it with the base's. No node keeps any state for it.
An absent key has no version, and one that is made, deleted and purged looks the same again. The first idea was to remember the partition's floor, but a conditional write of an absent key may rank below that (C9).
So the watch keeps its read's era, and holds only while a store from that era would be admitted (R7).

Every round gives the key a new version, even one that changes nothing, such as a second proposer's for a request that has been answered. A watch takes that for a write.
On an overloaded machine one of about 2,000 watched transactions aborted with no rival at all, probably so. To cure it, a round that changes nothing could add 2 to the step, and any other go to the next multiple of 65,536. That was not built, since it changes C2.

`WATCH` runs alone in its connection. Reads in a pipeline have no order, so a `GET` behind it could otherwise return an older value than the watched one.

## Left out

Expiry of single fields. A key's expiry is made final by a tombstone, so that clocks which disagree can't bring it back. Each field would need the same, and a read would have to write.

`HSCAN` and its kin return everything at once. Each page would read the whole value, so paging would take time in the square of its size.

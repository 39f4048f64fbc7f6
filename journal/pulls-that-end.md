# Pulls that end

**Verdict.** A pull ends at a *finish line* that its first page sets, and replicas that got the same writes list few of them.

Entries listed for each write and each of the six pulls, on three real nodes of one core and 2,048 partitions. There is one run of each, on a shared machine. An expiring key can be listed twice.

| Load | Before | "End every pull at a finish line, and compare changes by counter" |
|---|---|---|
| 10,000 plain writes a second | 0.001 | 0.000 |
| The same, expiring after 1 s | 1.37 | 0.61 |
| The same, expiring after 0.5 to 5.5 s | 1.20 | 0.90 |
| One hash tag, of which about 2,300 writes a second were made | 0.99 | 0.01 |

The next change was measured in the simulator, by `RepairCostTest`, in the same unit.

| Load | Without | "Sweep expired keys at the same moments on all three replicas" |
|---|---|---|
| Expiring after 1 s | 0.26 | 0.02 |
| Expiring after 1 to 6 s | 0.83 | 0.05 |

CPU and the read tail were not measured, nor were the first commit's parts by themselves.

## Why digests differed

- **Plain writes over many partitions:** they didn't.
- **One busy partition:** a digest covered 2,048 changes at most, and beyond that there was none.
- **Expiring keys:** the guess was that each replica's tombstones are its own. But they have equal versions. They were made at different times, since a resting replica looks for expired keys once a second, each in its own phase. With buckets by hash, a third of a round's tombstones out of step spoiled every bucket.

I expected buckets by counter to cure the last, and they only halved it: a tombstone that one replica has made and another has not is a real difference. So the members now sweep up to the same moments, 3 s apart.
An expired value keeps its space for up to 3 s, where it was 1 s. Reads are not affected.

## Options that lost

None was built.

| Option | Verdict |
|---|---|
| Stop at the first page's head, and no more | It misses a key that is overwritten before its page. That can be an acknowledged write |
| Only let pages grow | It keeps no state, but a bound on a page brings the chase back. Growth stays, up to eight pages, so that routine pulls keep up |
| Fall back on comparing ranges of keys | Overwrites move nothing there. But each pull of a busy partition would walk all of it |
| Leave expiry's tombstones out of digests | It weakens the cursor |

## What is left

A pull whose finish line is over an era old when it is reached fails, as a last page of that age would, and starts again from its cursor. That takes a partition that gets more than 2,048 writes for each round trip, for minutes.
A flood still needs the scheduler to give repair its share.

## The argument

It was written before the code. A second reader (a model) checked it, and asked for the rows on records, the hook, purges, `narrowTo` and dead callers.

### What a pull proves today

A pull ends on a page that reaches the source's head. That page is read in one turn, at a moment T, with the source's standing, its stranded reservations and its chains' positions.
When the pull ends, the caller has **every entry that the source held at T, or a newer version**: durably, or for a listing before a vote, noted as missing.
Catch-up, seals, `Barrier`, `Lapse` and `Farewell` use only that fact, with the standing of T. None may assume that T is recent. The page can be delayed, and its values are fetched afterwards, in calls that bring later standings.

### The rule

Pages are listed as before, and one that reaches the head still ends the pull. If a page falls short, the source also sets a *finish line*, in the same turn: its head H at that moment, T.
That page carries what a last page would: the stranded reservations and the chains, under the standing of T.

While the finish line is open, the index notes each key that is *overtaken*: its entry lay between the last page and H, and has been replaced. Once the pages have passed H, the source lists the present entries of those keys, and then says that the finish line is reached.
The caller ends with the standing, the reservations and the chains of T.

Take any entry that the source held at T. It was at or before the first page's end, and is covered as before. Or it was still in place when a page passed it. Or it was replaced first, and then its key is listed with a newer version.
The only other way out of the index is a removal, which voids the finish line. So the pull proves just what one long last page would, had it been read at T and been slow to arrive. That was always a possible history.

| Hazard | Why it does no harm |
|---|---|
| A purge, a sift or a drop removes an entry that has not been listed | Any removal past the last page, or a drop, voids the finish line. The next page sets a new one |
| The source restarts, starts over, or moves to another fence or placement | The same. A finish line is in memory, and belongs to one attempt and one stamp |
| An answer with overtaken keys is lost, or a call comes twice | Each page has a random ticket, which the next call must show, and which works once. A call with any other gets a new finish line |
| The cursor | It moves as before, page by page. An overtaken key is past it, so its invariant never rests on a finish line. Nor does a later pull, or a new finish line |
| Items are taken under an old standing | They are not. Each page lists present entries, under its own standing |
| The standing of T is from an old fence or era | The caller applies the check that it applies to a last page (`Ingest.admits`), and the pull fails |
| An intent of T is gone by the end | Intents are fetched when the finish line is set. If one can't be had, the caller asks for a new finish line |
| Reservations of T are released meanwhile | They are inherited when that page arrives, as a last page's are, so later releases find them |
| Records have a place of their own | It is watched in the same way. Records leave it only by a purge, or once when a slot switches to its chain |
| Some way of writing passes the hook by | Only `Index.put` gives an entry a sequence number, and only `remove` and `drop` take one out |
| Purges void finish lines all the time | A purge takes what is two eras old, so only a pull that is further behind is voided. It loses no page by that |
| `narrowTo` forgets a reservation that came after T | It goes only by a peer that held every write at T, whose stranded reservations can only shrink under that fence |
| A caller dies | The source keeps eight for a partition, for two minutes. Each takes four bytes for an overtaken key |
| A peer runs 0.5.0 | Nobody asks for a finish line below cluster version 5, and a source sets none unless it is asked |

A key is overtaken at most once, so a finish line costs at most as many entries as lay before it. If by its end the source has taken under half as many writes, it sets a new one instead.
So a pull that gains on the writes still ends at the head, and every pull lists at most about twice what lay past its cursor when it began.

### No wait for a commit between pages

The next page is asked for once the last one's items are in the log's queue. The cursor passes each page in order, once all that was queued by then is durable, as before. The pull ends, well or not, only after those.
If 128 KB of its items are waiting, so does the next page, since clients share that queue.

### Digests by counter

A digest's safety rests on one thing: equal sums of a bucket mean equal entries, so the caller holds what the source leaves out. That is so for any way of making buckets, and for any set of durable entries that the caller chooses to sum.
So three changes need no new argument. Buckets become ranges of the versions' counters, with expiry's tombstones apart. Each page of a pull has a digest, of the caller's next changes. And a seal's pull sends digests too.
A source that is shown a digest visits up to eight pages of entries, and its `next` is the end of what it visited. Every entry before that is listed or in an equal bucket.

Expiry's tombstones stay in the digests. Each replica makes its own, but with the same version. To leave them out would weaken the cursor, on which a purge's proof rests.

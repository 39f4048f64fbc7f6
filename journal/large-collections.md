# Collections of millions of members

**A collection in [pages](pages.md) holds up to 2,000,000 members and 64 MiB, and is still one item with one version.** A ping or a search costs about the same at a million members as at a thousand. The feed, backups and a standby carry such a collection, but whole, so a busy one is dear there.

## What had to change

| Need | How | What lost |
|---|---|---|
| A copy that fits no message, of a value that keeps changing | Parts follow the source's log, as a pull's pages do (P6) | A snapshot at the source would hold 50 MB of heap for each copy. Rounds by page number never see one moment |
| Storing it atomically | Pages go to an idle bank in small batches, and one batch swaps the banks | One giant batch stalls commits, and with long keys overflows a segment |
| A replica that missed a few entries | It asks for the pages with a later step | A whole copy takes longer than the recent entries last, so a hot key would never catch up |
| The order of a million names | A scan by cursor, sorted runs and a merge, all in short steps. The moves since the scan began are then made again, where they are not yet made | Sorting at one stretch would hold the shard for most of a second |
| The feed, backups and a standby | A download between two quorum reads, and an upload that a plain write commits (P7) | Events for members need cuts, and a standby that applied them in steps could be promoted with half a collection |

The model has none of P6 and P7. To the chain they are a whole copy and a plain write, as before. It also lacks a paged value that a plain write made, so a second that lacks such a base is covered only by a scenario.

On three shared cores, an import of 1,400,000 members in three keys (55 MiB) took 16 s, their backup 7 s and its restore 7 s. `import --verify` found both copies equal.

## Wrong guesses

- **A reply that says "too large" can carry the paged type.** One function turned that back into the plain type for every vote, so a script read an empty array as a sorted set. Only real processes showed it.
- **A copy can choose its bank when it begins.** Only its first part marks the bank as taken, so a value that was written before then took the same one, and was overwritten. Reading found it, and no seed.
- **Any caller can share a read without a query.** Past 1 MiB that brings only the type, so an `HGET` beside a `GET` of the same key got an error.
- **Only the replicas judge a limit.** A change that reads first tries its commands on the array, and so refused to take a collection past 1 MiB.
- **An upload should wait for all three replicas.** The two that had it gave it up while the third timed out.
- **A key that is no longer in pages needs no order.** A read still sees the durable version, and asked again without end until the sync.
- **`import` may go on leaving large collections out.** `export` spares what an import would leave out, so it would never have deleted one from Redis.

## What is left

- The seeds exercise P6, but only scenarios reach P7 and the limits.
- The feed should give the newer pages alone, and a mirror should send those as one patch. The parts already allow the first.
- A change of over about 2,000 members, such as a large `ZREMRANGEBYSCORE`, is refused. It would have to be staged over several entries.
- Scripts stop on a collection past 1 MiB.
- A client packs or pages a million members on its loop, which holds that for about a second.
- Two orders of a million long names overfill a shard's 48 MiB, and then evict each other.
- `MEMORY USAGE` stops at 4 MiB.

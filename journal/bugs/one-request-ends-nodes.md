# A few legal requests ended every node, or froze them

**Found by** independent testers (models) of the Java client and of the Redis port. A model that read the code saw that an exception in a command would do the same.

**How it showed.**

- 24 `change` calls, each with 512 pairs of an `HSET` and a look at a hash of 1 MiB, filled the heaps of three nodes.
- One `SADD` of 380,000 members held other keys up for 1.3 to 4.9 s, and mostly ended `REFUSED`, which invites a retry.
- While fixing those, 3,000 calls on keys of 4 KB ended a node with a heap of 1 GiB. Each set one field, and asked 1,000 times for another.

**Cause.** Limits were checked before a request by its weight, which knows nothing of the value, and after it by its result. Nothing was checked in between.
A round also took its place in a lane by the size of the value, though it holds its answers until they are confirmed. A coordinator then gave the same request to the next replica.

**Fix.** Rule C15.

| What | Bound |
|---|---|
| A request's work | `Work` counts words, edits, items, distances and bytes at fixed prices, up to about 160 ms |
| The values and replies that it keeps | 32 MiB, checked after each command |
| An exception or a broken invariant in a command | It is logged, and voids the request. Commands touch only their own copy of the key |
| A command | 200,000 words, checked first. It stops at the 65,536th member |
| A coordinator | It waits longer for a proposer if the request has many words |
| A round | It takes no more requests after 80 ms of work or 4 MiB of answers |
| A shard's rounds | 16 MiB of long answers. Further rounds start over in the lane of large values |

The two new statuses travel as "too large" with a spare bit, so release 0.4.0 reads them, and no cluster version is needed.

**What lost.** A heavier weight for looks would have refused legal calls on small values, and nodes would drop the links of older clients that send them.
A clock in place of prices would let a coordinator and a proposer disagree, and would fail honest requests on a busy machine.

**Prices.** Twenty extreme requests were timed on a loaded machine. Those that used up the first limit, of 120 ms, took 83 to 198 ms, and the slowest legal one, a `ZADD` of 57,000 long fractions, 359 ms.
That also showed one `GEOSEARCH` with `COUNT` measuring the same crowd some twenty times, so it now gives up its growing circles sooner.

**Tests.** `CommandsTest`, `HeavyTransactionTest`, and `HeavyRoundScenariosTest`, with three breaks of C15 in `sim/teeth`. A seed fails if a command throws.

**Cost.** A transaction that needs more work than emptying and refilling a full collection now gets an error, and so does a command of over 200,000 words.
The largest legal request still holds its shard for a tenth of a second or more.

## A flood of them

Each request was bounded, but a turn ran as many as were at hand: those of all connections, and the rounds of all keys.

**Fix.** Commands on collections that may take milliseconds go through `Loop.compute`, in the Redis port, the coordinator and the proposer. A turn starts no more of them after 20 ms, and the loop then rests from them for a sixteenth of that time.
A write whose time has run out meanwhile is dropped without being run. With 60 connections that each searched a polygon seven times a request, a bystander's slowest `PING` on real nodes fell from 729 to 121 ms, and as many searches were served.

**Tests.** `HeavyTransactionTest.aFloodOfTheLargestSearchesIsSpreadOverTheLoopsTurns`, and two of `HeavyRoundScenariosTest` on long requests.

**Cost.** A shard that does nothing else serves up to 6% fewer of them. Commands on collections of over 16 KiB still wait behind such a flood.

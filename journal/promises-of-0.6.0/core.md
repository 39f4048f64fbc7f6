# What 0.6.0 newly promises: the core

Conditional writes, transactions and large collections. A model compiled this list from the documents. It leaves out what 0.5.0 already promised.

## Conditional writes

| Id | Promise | Page |
|---|---|---|
| C1 | An acknowledged write that changes nothing, such as an `SREM` that answers 0, is never undone by an earlier failed write | docs/guarantees.md |
| C2 | After an uncertain plain write, any conditional write finds it, or it never takes effect | docs/reference/guarantees.md |
| C3 | A conditional write waits for the disks once. Concurrent callers of a key share that wait, and never have to retry | docs/commands.md |
| C4 | A write in flight while two or three of its nodes fail may end uncertain, but applies at most once | docs/reference/guarantees.md |
| C5 | Clones of a JVM with an open client don't lose each other's writes | CHANGELOG.md |
| C6 | A Java write under `withOwnership` never undoes one that began after the takeover | docs/reference/java-client.md |
| C7 | `status` names a key that is hot with conditional writes, and forgets a cold one | CHANGELOG.md |

## Transactions

| Id | Promise | Page |
|---|---|---|
| C8 | Transactions on one slot are strictly serializable with reads, writes and expiry. Each applies at most once, whole or not at all | docs/guarantees.md |
| C9 | Once a read has returned one of its results, no later read of any of its keys misses it | docs/guarantees.md |
| C10 | `MGET`, `EXISTS`, `getAll` and transactions see one slot's keys at one moment | docs/guarantees.md |
| C11 | All of it survives or none, through crashes, moves, catch-ups and one lost disk | docs/guarantees.md |
| C12 | A refused one is never applied. Writing each of its keys settles an uncertain one | docs/guarantees.md |
| C13 | On one slot, scripts (also on undeclared keys), `RENAME`, `RENAMENX`, `COPY`, `MSETNX`, `SMOVE`, `ZMPOP`, the set operations and the `STORE` forms are atomic, and answer as in Valkey 9 | docs/transactions.md, docs/commands.md |
| C14 | `MSET`, `DEL` and `UNLINK` of one slot are atomic within the limits, can replace values of any size, and go key by key past the limits | docs/transactions.md |
| C15 | Keys of several slots get `CROSSSLOT`, and nothing is applied | docs/transactions.md |
| C16 | After `WATCH` of up to 256 keys, `EXEC` answers nil if any was written, even if changed back, or made and deleted. Other nils are only the four listed | docs/transactions.md, docs/reference/redis-port.md |
| C17 | A command with a bad argument fails alone. One that passes a limit on size fails the whole, also in a script | docs/transactions.md |
| C18 | A transaction takes 1,000 keys, 2 MiB of values with 1 MiB each, 1,024 commands and 4 MiB of replies. Past a limit, nothing is applied | docs/transactions.md |
| C19 | A slow transaction holds up only its own keys, and a plain `SET` for up to 40 ms | docs/transactions.md |
| C20 | A read of several keys writes none | docs/reference/redis-port.md |
| C21 | If one part of a Java `Transaction` fails, nothing is applied. `ifUnchanged` guards the whole | docs/java-client.md |
| C22 | Redisson's `RRateLimiter` and `RMapCache` work | CHANGELOG.md |

## Large collections

| Id | Promise | Page |
|---|---|---|
| C23 | A hash, set or sorted set holds 64 MiB and 2,000,000 members, as one linearizable value that expires as a whole | docs/commands.md |
| C24 | Changing one member writes about as much as a `SET` of 1 KB | docs/commands.md |
| C25 | Past 1 MiB, a command may fail if it changes over about 2,000 members, and a script or a transaction of several keys gets an error. Nothing is then applied | docs/commands.md |
| C26 | The first range waits about a second for each million members, and other keys don't wait | docs/commands.md |
| C27 | `HSCAN`, `SSCAN` and `ZSCAN` list each member that stays throughout | docs/reference/redis-port.md |
| C28 | A reply holds up to 4 MiB and 131,070 items, and a larger one is an error | docs/commands.md |
| C29 | A damaged page is healed from a peer, and no copy mixes two versions | docs/internals/pages.md |
| C30 | The Java client's `watch` reads a large collection in parts, and `putLargeAsync` writes one | docs/reference/java-client.md |

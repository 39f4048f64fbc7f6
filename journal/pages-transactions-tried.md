# Pages, transactions and messages, tried on real processes

**Aimed scripts showed two faults in transactions: half of one survived a lost disk, and a read showed one that was then lost. Each script passes since its cure.** Pages and publishing gave no wrong answer, and random faults found nothing.
The tests were written by a model that had not written the code. They ran on a busy machine, so only answers were judged.

Both faults have the root of [the chain's](chain-tried.md): an entry that only one disk and one memory hold. Both ran with default settings, and needed no operator. They were mended path by path, so there may be more.

## Half a transaction

A peer that copied from the only disk was sent the keys that had been logged since the transaction. A key that the transaction left unchanged was logged earlier.

1. Two disks stall. The third alone syncs `SADD set m`, and then a transaction of `SADD set m` and `SET flag`.
2. All are killed, and restart. Large packets are lost, so a peer gets the flag and not the set.
3. The third disk is wiped. The flag is set on every node, and the set lacks the member.

| Build | Runs | Kept half |
|---|---|---|
| c29aa5fda | 2 | 2 |
| The same, without the first `SADD` | 1 | 0, though it needed `accept-loss` |
| 559e012fa, which sends the bases first, then 7926c7cff and 6f18817a4 | 2, 1 and 1 | 0 |

## A transaction that is read, and then lost

A read may return the middle one of three versions, which a second replica has only passed. That copies nothing.

1. One disk alone syncs `MSET x y`. Its caller gets no answer.
2. A plain `SET` of `x` reaches only one other replica.
3. A read of `x` hears all three, and returns the transaction's value.
4. The second has lost its memory, and the one disk is wiped. `y` keeps its old value.

The second's claim should hold up the read. It does not if the second has *restarted*, or if it answered before its claim while the read's other messages were *late*.

| Build | Form | Runs | Read, and then lost |
|---|---|---|---|
| 559e012fa | Restarted | 2 | 2 |
| 559e012fa | Late | 2 | 2 |
| The same, with no plain `SET` | Each | 1 | 0 |
| 7926c7cff, where a restarted replica abstains | Restarted | 1 | 0 |
| 7926c7cff | Late | 1 | 1 |
| 6f18817a4, where such a read starts over | Restarted, and late | 1 and 2 | 0 |

The cured reads are refused while those faults last. A client of 0.5.0 lacks the second cure, as the guarantees say.
Seven earlier runs of the first form showed nothing, since the script did not reach its step 3. In the last three of them, a dead node's socket had probably delivered the entry past the packet filter.

## A node with no map

A node that had just started answered transactions with errors that looked lasting, in place of `REFUSED`. Nothing was applied. a5ee7f42d has it wait for the map, and no later run had such an error.

## What gave no wrong answer

Each row is one run, on c29aa5fda, f83e6365b, 559e012fa or 7926c7cff. The random faults were kills, stops, pauses, cuts, lost datagrams and stalled disks. A run had at most about 15.

| Promise | Check | Besides | Size |
|---|---|---|---|
| A collection is one linearizable value | One writer keeps a model, and each whole read must match a state between the last one seen and the last one sent | Two snapshots, and a wipe that needed `accept-loss` | 4,253 writes, 1,680 reads, up to 14,000 members |
| | | Rotten bytes on one node, three times | 2,673 and 1,170 |
| | | A roll from 0.5.0, and a node replaced | 6,913 and 4,918 |
| The limit of 2,000,000 members | Every member and score, in order | A catch-up and a killed rebuild under writes, a backup and a restore | One sorted set |
| No copy mixes two versions | Each pair of nodes gives the same members, by range and by name | A patch on one disk, which is replaced and returns. Renewals that race the expiry | 36 sorted sets |
| A scan lists each member that stays | Six writers swell and shrink two collections past 1 MiB | A full disk, and a standby that must end equal | 194 scans |
| Replies are Valkey's | Pipelines and transactions, with `RENAME`, `COPY`, the `STORE` forms and scripts | No faults | 2,989 commands |
| A gateway of 0.5.0 is not misled past 1 MiB | It answers rightly, or with an error | No faults | 17 commands |
| A transaction is whole, and no later read misses it | The model, on groups of strings and collections. An uncertain one is never sent again | A snapshot and a wipe | 4,029 writes, 89 uncertain |
| | | A node replaced, two wipes beside restarts, two shards, `snapshots = never` | 5,045 and 103 |
| | | Rotten bytes on one node, three times | 2,292 and 25 |
| Transactions are ordered with plain writes | Scripts on two keys, beside `SET`s that overtake them | Java clients of both releases | 756 appends to pairs |
| `WATCH`, `MSET`, `MGET`, `RENAME`, `SMOVE` | Balances equal their receipts, and one token stays one | A roll from 0.5.0, two snapshots and a wipe | 1,518 transfers |
| | | Five nodes, and two snapshots | 1,210 |
| A message arrives at most once, in order, after its write, and never if refused. None is lost in calm times | Plain, transactional and scripted publishers, and eight subscribers on nodes and a gateway | Three nodes, two of them down at once, and a paused gateway | 45,530 messages |
| | | Five nodes | 41,881 |

Each message had to arrive if it was sent over 5 s after a node died or was paused, and both its ends were elsewhere.

After the last cure, 6f18817a4 passed the checks of collections (1,616 writes), of order with plain writes (938), of Valkey's replies (2,588), and of whole transactions (559).
The last of those went through `accept-loss` twice, but took no writes after the first, since the script did not open the cluster again.

## An edit to a test, read against its earlier form

fb4de7ce8 lets `StandbyRun` repeat a switch that failed while the standby had no quorum. It is looser than that: a wipe marks every node as disturbed, so the refusal is also excused while two nodes vote.

## Not tried

- Splits of partitions, a full index, `import` and `export`, and a hash or set of 64 MiB.
- Transactions beside a full disk, wrong clocks or seals in escrow, or after `accept-loss`. Java's `Transaction`.
- `MSET` through a gateway whose map is from before `upgrade finish`. By reading, it goes key by key until the new map comes.
- Sharded channels, the Java subscriber, counts of subscribers, slow subscribers, rights and TLS. Messages while nodes join or leave.
- Real power cuts. Stalled disks and kills stood in for them.

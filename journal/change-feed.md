# The change feed

## The problem

No other service could learn that a key had changed, and a backup read every key at quorum. Catch-up already lists a replica's keys in the order of its log.
But one replica may lack an acknowledged write or hold a failed one, sequence numbers mean nothing on another disk, and tombstones are purged.

## Options

Only the bold ones were built. The others were worked through on paper.

| Question | Option | Verdict |
|---|---|---|
| What may be shown | A quorum read of each listed key | Right, but as slow as the old backup |
| | One replica's log, once its peers have pulled it | No second message. But the lag is repair's 3 s, and a failed write that was already overtaken would be shown |
| | **Two logs, each checked by the other** | Agreement is a quorum read. Only keys that differ are read singly |
| Noticing a missed delete | Each replica saves how far it has purged | A sift, a drop and a rebuild must each raise it too, and on an idle shard no position lies past it |
| | **The cursor keeps an era** | A tombstone that two replicas lacked in era E goes no sooner than E + 2, which `WATCH` relies on too. It needs no new state. It is coarse: a purge of records alone also causes a listing |
| Holding purges back | Mark the least cursor in `Proof.mark`, as [first planned](purging-through-faults.md) | It needs a cursor into each of three logs, for a consumer that may be away while they are rebuilt |
| | Consumers in the map | A client would need the control protocol, and their progress would still have to be saved elsewhere |
| | **An era for each name, beside the watermarks** | It is saved and inherited as they are. A standing grows by up to 50 bytes for each name |
| A first listing that purges overtake | Follow the tombstones ahead of the values | A second cursor for each log |
| | A hold for consumers without a name | It gives readers a way to fill the index, and ends at 80% anyway |
| | **List a quarter as many partitions at once after each setback** | No new rule. Each setback wastes about two minutes |

## Traps

- A cursor must not pass a failed write merely because a read returned the older value. The write can spread later, and the source never lists it again. So that partition waits, until repair spreads it or another pair is chosen.
- A relisting needs both votes. Otherwise a consumer could drop its keys, crash, and resume with a pair that has not heard of the purge.
- Members purge one tombstone minutes apart. Without a rule for that, each such key would be read and written back.
- I expected one acknowledgement to free every delete before it. A scenario showed otherwise: the purge that was held may have been marked before the delete. So deletes are kept for up to two acknowledgements.

## What is left

- A round asks about every partition, changed or not. A shard could answer for all its idle partitions at once.
- A key that is written again within a round trip is read singly.
- One key that no replica can read stops its partition's feed.

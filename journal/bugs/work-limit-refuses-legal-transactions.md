# The limit on work refused what the manual allows

**Found by** an independent tester (a model) of [the fix that brought it](one-request-ends-nodes.md). No release has it.

**How it showed.** An `HDEL` and an `HSET` of 65,000 fields were "over the limit on work", and so were eight searches for the five nearest of 40,000 places. Release 0.4.0 served both.

**Cause.** The limit was tested only with a collection that was emptied by rank, and not quite full. A distance had twice its usual price, and a search for the nearest could measure each member two or three times.

**Fix.** The limit is 160 ms in place of 120, and a distance costs 200 ns. A search's growing circles together measure at most a third of its candidates.

| Transaction on 65,535 members | Old price, ms | Measured in three runs on a busy machine, ms |
|---|---|---|
| `HDEL` and `HSET` | 128 | 67 to 151 |
| `ZPOPMIN` and `GEOADD` | 137 | 152 to 226 |
| Eight searches for the five nearest | 209 to 274 | 84 to 174 |
| Eight searches that sort and list all | 244 | 191 to 244 |
| Five `SREM`s and `SADD`s of all, still refused | 278 | 97 to 148 |

**What lost.** A limit of 300 ms would serve the last row too. But the steps whose prices are too low would then hold a shard for about half a second.

**Tests.** `CommandsTest.itCanAlsoBeEmptiedByName` and `itCanBeSearchedEightTimesFromAnyDistance`.

**Cost.** A request or a round may hold its shard a third longer, and one of searches nearly three times as long. Over about 180,000 edits, or eight of the largest searches by polygon, still get the error, though 0.4.0 tried them.

# Behind a link of 280 ms, an idle cluster saved no write

**Fixed.** The cure on this page left links that often stay above 270 ms, and is replaced by [the window of what was served](../served-rate-window.md).

**Found by** an independent tester (a model) of [the fix for overload](crowd-swamps-replicas.md), which made it worse.

**How it showed.** A Java client with the default timeout of a second had every put refused as overloaded. Before that fix 64% were saved. At 150 ms all were.

**Cause.** A window took at most 200 ms for distance, and the rest for a queue. While a queue stands, a write sends its value only with twice its reservation's time left.

**Fix.** A steady delay of reads is taken for distance at any length, if the first cut did not change it or no reply has ever been quicker. Slow stores alone still count as a queue from 200 ms.
A write is refused if less time is left than the quicker of its first two steps took, so a link that is too long leaves nothing uncertain.

**Failed attempt.** Doubling only the part of a reservation's time above 200 ms saved nothing on a link that had grown: the writes spent their slack in line.

**Tests.** `CrowdTest.norIsOneThatAWriteOnlyJustCrossesInTime`, `norIsOneThatGrowsThatLong` and `aWriteThatCannotCrossALinkInTimeIsRefusedAndNotLeftUncertain`.

**Cost.** A client needs about two seconds to learn such a distance, and meanwhile refuses about half of its writes. One that starts during a steady overload may take the queue for distance, until it sees a quicker reply.

**A link that wavered as it grew.** Another independent tester (a model) let a short link waver between 200 and 350 ms for two seconds, and then stay at 280. Nearly every write was refused for a further 8 to 15 s.
A client that had once seen a quick reply had one chance to take a delay for distance: the round after its first cut. It now has one after every cut of about half, if all of that round's replies took as long as the last round's.
That takes two or three seconds of a steady link. The tests are `CrowdTest.norIsOneThatWaversAsItGrows` and `norIsOneThatGrowsByDegrees`.

## A link that goes on wavering

**How it showed.** At 200 puts a second behind a link of 100 to 250 ms, idle real nodes had about 87% refused, and a third at 60 to 120 ms. Reads fared no better. Release 0.2.0 served such a client.

**Cause.** A window took whatever exceeded the quickest reply ever for a queue, unless that was steady.

**Fix.** A loop keeps up if it has found all its sockets empty in the last 30 ms (`Loop.keepsUp`). Nothing that it reads can then have waited longer, even for a core. A shard says so in its `Load`.
If both loops kept up for most of a round's replies, the client takes the quickest of them, less 30 ms and up to 200, for time in the network (`Transit`). On a short link that is zero, and nothing changes.
The network may have a queue of its own, which grows once it is excused. So a delay that outgrows its excuse gets none for 2 s, and then for 8 and 32.

**Result.** On real processes behind a TCP proxy, none was refused at 60 to 120 ms. At 100 to 250 ms, five runs of 3,000 puts had 0, 0, 21, 24 and 794 refused, nearly all in the first six seconds. The 794 were not traced, and look like a doubt.
In the tester's flood, 6 of 2,961 slow rounds were excused. Three runs saved 23,131, 20,103 and 20,484 and left 840, 34 and 206 uncertain. Without the fix they saved 23,828, 21,603 and 12,862 and left 238, 78 and 382. The machine was busy.
Since such a round could widen the window for stores for good, that now takes four in a row. One run after that change saved 25,100 and left 807.

**Tests.** In `CrowdTest`, `norIsOneThatGoesOnWavering`, `norIsOneThatWaversSlowly` and `aBusyWriterIsServedSoonAfterItsLinkHasGrown`, with `aQueueInTheNetworkIsFoundThoughTheNodesKeepUp` and `aSpikeBehindAWaveringLinkIsSavedOrRefused` as guards.
Also `StarvationTest.idleNodesServeAClientWhoseLinkWavers` and `NettyLoopTest.itKeepsUpOnlyWhileItSoonFindsItsSocketsEmpty`.

**A regression, found** by an independent tester (a model) of this fix. A short link grew to a steady 150 ms, and a client with a timeout of 500 ms saved none of 4,000 puts.
The excused delay brought no cut, so it was never learnt as the link's length, and a write kept asking for twice that time. It no longer does once the delay has stayed level for a second. Learning such a delay as well got a busy writer refused, and was dropped. The test is `CrowdTest.norIsOneThatGrowsToNearlyAThirdOfAShortTimeout`.

**Cost.** A reply has one more flag, in a spare bit. Where the network is overloaded and the nodes are not, 12 scripted clients save up to two fifths fewer writes in the first six seconds, and about a tenth fewer later.
With 256 clients, such a spike left up to 66 of 9,000 writes uncertain in its first three seconds, and timed out up to 3 more, where none was before.
On real processes, one client that flooded a link of 10 Mbit/s left 118, 50, 87 and 0 writes uncertain, against 12, 0, 0 and 0, some of them 9 s into the flood. The fix stays, since the bug hit idle clusters.
`CrowdTest.aLargeCrowdsSpikeThatQueuesInTheNetworkIsSavedOrRefused` is expected to fail.

**Still open.** A link that wavers between 200 and 350 ms, for a quarter of a second at a time, still gets nearly all writes refused. One that often stays above 270 ms for a whole round is doubted, and fares as before.
`CrowdTest.norIsOneThatWaversAroundTheLongestThatAWriteCanCross` is expected to fail.

**Failed attempt.** Excusing only a delay that had lasted half a second. Writes were refused for up to six seconds on a wavering link, and a queue in the network timed more of them out.

**Failed attempt.** A lasting delay was excused on trial, and the excuse withdrawn if the delay then rose. That cured such links within four seconds. But crowds excused their own queue, saved as little as a third as much, and left writes uncertain.
Replies' times alone don't tell the two apart.

**Failed attempt: nodes say that they are idle.** A shard set a flag in its `Load` if its loop had slept for three quarters of the last 100 ms and ran at most 5 ms late.
If a whole round of replies had it, and the client had at most 256 KiB or 512 calls in flight, the round's quickest reply was taken for distance, up to 200 ms.
A steady delay beyond that had to halve the window, or a link that settled at 280 ms was never learned.

That passed `norIsOneThatGoesOnWavering` and the other tests of crowds. On real processes, one run had 281 of 1,600 puts refused behind the wavering link, against 1,368 without it. All but 55 came in the first two seconds.
But [the tester's flood](crowd-swamps-replicas.md) saved less in all six pairs of runs, so it was left out. These four pairs ran side by side, and swapped cores:

| Saved without it | With it | Uncertain without it | With it |
|---|---|---|---|
| 21,528 | 19,183 | 128 | 29 |
| 54,087 | 49,246 | 164 | 188 |
| 50,403 | 42,038 | 2,823 | 2,677 |
| 145,985 | 106,150 | 5,542 | 14,505 |

The machine was overloaded with other work, and the loss was not traced. Waiting for a core counted as sleep, and the client's own loop was not asked.

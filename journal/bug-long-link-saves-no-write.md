# Behind a link of 280 ms, an idle cluster saved no write

**Fixed** for a link that is long from the start, or becomes steady. **Open** for one that goes on wavering.

**Found by** an independent tester (a model) of [the fix for overload](bug-crowd-swamps-replicas.md), which made it worse.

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

**Still open.** A link that goes on wavering by tens of milliseconds is taken for a queue. At 200 puts a second and 100 to 250 ms, scripted replicas get about 5% refused from a new client, and 75% from one that has known a short link.
At 60 to 120 ms it is none and 20%. Reads fare no better. `CrowdTest.norIsOneThatGoesOnWavering` is expected to fail.

**Failed attempt.** A lasting delay was excused on trial, and the excuse withdrawn if the delay then rose. That cured such links within four seconds. But crowds excused their own queue, saved as little as a third as much, and left writes uncertain.
Replies' times alone don't tell the two apart.

**Failed attempt: nodes say that they are idle.** A shard set a flag in its `Load` if its loop had slept for three quarters of the last 100 ms and ran at most 5 ms late.
If a whole round of replies had it, and the client had at most 256 KiB or 512 calls in flight, the round's quickest reply was taken for distance, up to 200 ms.
A steady delay beyond that had to halve the window, or a link that settled at 280 ms was never learned.

That passed `norIsOneThatGoesOnWavering` and the other tests of crowds. On real processes, one run had 281 of 1,600 puts refused behind the wavering link, against 1,368 without it. All but 55 came in the first two seconds.
But [the tester's flood](bug-crowd-swamps-replicas.md) saved less in all six pairs of runs, so it was left out. These four pairs ran side by side, and swapped cores:

| Saved without it | With it | Uncertain without it | With it |
|---|---|---|---|
| 21,528 | 19,183 | 128 | 29 |
| 54,087 | 49,246 | 164 | 188 |
| 50,403 | 42,038 | 2,823 | 2,677 |
| 145,985 | 106,150 | 5,542 | 14,505 |

The machine was overloaded with other work, and the loss was not traced. Left to try: repeat that on a quiet machine, and count how often nodes that share a core set the flag, since waiting for the core counted as sleep.

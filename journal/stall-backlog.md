# The backlog that a stall leaves

The forecasts on this page are replaced by [the window of what was served](served-rate-window.md).

## The problem

After two replicas stalled for 400 ms at half load, 829 of the next 2,400 writes were [refused](too-late.md). We blamed the forecast, which took the backlog for a standing queue.

A trace showed that the forecast was right. Replies took about 400 ms for half a second after the stall, because each node had 1,700 first steps waiting, for 480 writes.
Each had been hedged to the replica that already had it, and then repeated at 50, 150 and 350 ms.

## Options

| Tried, in `CrowdTest` | Refused |
|---|---|
| Nothing | 829 |
| Windows ignore the replies that sat through a stall | The queue grew to 560 ms, and 147 writes ended uncertain. In another test 1,022 reads timed out |
| No hedge to the same replica, if it answers nothing | 441 |
| A repeat only once a later request is answered, or none has been sent for a while | 410 |
| **The last two** | 0 |

That is TCP's rule: a loss is shown by a later acknowledgement, and a quiet link gets one probe. A client with a single request repeats it as before, so a crowd of quiet clients gains only the first half.

## What to beware of

The quiet spell is the time after which a request counts as lost. With shorter ones, the known issue of a link that wavers around 270 ms refused 765 to 983 writes of 1,000. It now refuses 733, and its bound is 750. That figure jumps with any change of timing.
Holding repeats back only from a replica that seems dead failed two other tests.

The real flood is not cured by this. Three runs on two cores left 29, 59 and 0 writes uncertain, and two before it 1 and 58.

Most of those writes had sent their values with 300 to 670 ms left, after a wait in the client's line. So we tried to keep more time for the value, once a line had overrun on nodes that don't keep up. Both were dropped.

| Tried | Uncertain, in four runs | Saved |
|---|---|---|
| A write waits in line for a tenth of its timeout at most | 5, 1, 74, 67 | 22,000 to 44,000, as before |
| Also, no value leaves after three tenths | 34, 2, 0, 158 | 10,000 to 24,000 |

In the second, a value that left with 879 ms to go was still late, when the forecast was 71. No margin within a timeout of a second covers that. Only waiting past the caller's timeout would.

# Pacing copies by the delay that they add

**Verdict: kept, and the aim of 250 MB/s within the objective is missed.** On a quiet host a rebuild under 95,000 operations a second runs at 52 MB/s, with a worst read p99 of 5.2 ms. No gain is shown there.
The gain is on a slow network: a restarted node was ready after 32 s, against 50, with a draft of these rules. On a model, copying there leaves its floor of 17 MB/s, and takes 69 to 88% of a link.
This replaces the rule on slow windows in [pacing by idle time](copy-pace.md).

## What held a rebuild back

`bench rebuild --keys 2500000`, with counters for each rule (`bench/pace-trial` in 8343ba22c). A source's figures are given.

| Pace | MB/s, overall and at best | Read p99 by window, ms | Busiest loop | Windows with a lagging loop; slow disk reads | Host withheld |
|---|---|---|---|---|---|
| Before | 37, 65 | 4.6 to 12 | 58 to 61% | 0 to 2%; 5 to 13% | 0.4 cores |
| Unthrottled | 236, 379 | 15.5 | 73 to 82% | 0 to 3%; 86 to 100% | 0.2 |
| These rules, with loops up to 80% busy | 62, 175 | 4.1 to 9.5 | 64% | 1%; 21% | 1.5 |

- **Copying stopped growing when a loop was 60% busy, and clients alone made it so.** But at 80% the loops hardly lagged, since busier loops batch more.
- **The next limit is the disk, which the rig's three nodes share.** Unthrottled, the new node wrote 450 MB/s to it, and the p99 of a source's reads rose from 1 ms to between 4 and 6. So 250 within the objective is probably out of reach on that rig.
- The ceiling needs about ten seconds to rise, and the last tenth of the data comes slowly, once the new node serves. Neither was traced.

## The rules

| Rule | Its own gain |
|---|---|
| A slow wait counts only if it is a tenth over its upper quartile with copying at its floor | On a model with clients' tails of 4 or 30 ms and a link of 100 MB/s: 84 and 69 MB/s, against 17 |
| The ceiling doesn't grow in a window that copying may have slowed | On that model, with near clients, the link's worst queue is 27 ms. Without this rule it was 108, and before it was 92 at half the pace |
| A cache's refill shares this ceiling. It had compaction's, which every slow window cuts | With the first rule, [on a slow network](fetch-window.md#the-figures): ready after 32 s, against 50 |

The first draft (ee1f5323) cut for any slow disk, and grew while its verdict was open.

## What lost

| Option | Why |
|---|---|
| Loops may be 80% busy (c3611d8f6) | In turn on one quiet rig: 93 and 96 MB/s, against 52. But the worst p99 was 7.0 ms both times, against 5.2. Reads come first |
| The ceiling grows once 40% of it is used, not 70 (5416fe958) | It gave 96 MB/s, but in quieter minutes. On the models it overshot a cap and a link |
| That, with loops 90% busy, and no quick cut for the disk | 96 MB/s too, with a p99 of up to 8.3 against 6.5 |
| Background reads of 128 KiB at most | Slower, with a p99 of up to 10. The run was cut off |

## What is left

- The thresholds for a slow wait let read p99 reach 7 ms, so only the busy share guards the objective. Tighter ones might allow a higher share.
- Any run of `zone`, or of `lost` with Zipf keys.
- While a node sheds hedges, all work stays at its floor. Clients' tails of over 150 ms cause that even on an idle node, so the fleet may gain little until that signal goes.
- The fleet's slow catch-up had [another cause](fetch-window.md).

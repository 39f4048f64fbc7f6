# Several fetches for each round trip

**Verdict: kept.** A pull now has up to eight fetches under way, where it had one. In the simulator a page of 16 fetches takes five round trips, not 16.
With a round trip of 20 ms, a returning node copies up to 11 MB/s, against 7. **By itself that made it whole no sooner on a quiet machine,** because of a pause that is not traced. With [the new pacing](added-delay.md) it was ready after 32 s, against 49.

## The problem, and a wrong guess

On [the fleet](where-the-time-goes.md) a returning node copied under 5 MB/s, and we blamed the scheduler. But its floor is 14 MB/s.

So we made a slow network on one machine: a TUN device that holds each packet for 7 to 13 ms, and all of them for up to 150 ms about once a second (`bench/pace-far` in 662ab59e6).
One of three nodes missed 190 MB, and returned under a light load. It copied 3 to 5 MB/s, as on the fleet. **With `background = unthrottled` it copied 4 to 5.**

A shard pulls 12 partitions at a time. Each fetched 32 values of 1 KB, first from the other peer's cache and then from its source. That is 384 KB for two round trips.

## The figures

One run each, side by side on a quiet machine, with a million keys and 3,000 operations a second. Seconds run from the node's start.

| Build | Usual MB/s | Paused for | Whole | Ready, with its cache refilled |
|---|---|---|---|---|
| One fetch at a time | 7 | | 37 | 49 |
| The window | 10 to 11 | 8 | 37 | 50 |
| That, and a draft of pacing by added delay | 9 to 13 | 5 | 32 | 32 |
| The window, unthrottled | 14 to 19 | 1 to 2 | 22 | 22 |

On three crowded cores, with 300,000 keys, the window's copying took 32, 40 and 51 s against 52, and never paused. The slowest of those shared its cores with a build.

## Options

| Option | Verdict |
|---|---|
| More partitions at a time | Not built. On a large cluster a shard has few. And a turn lasts a whole partition, so their number can't fall when a source slows down |
| Fetches of 128 values | Not built. It gains less, and holds both loops four times as long |
| A page's fetches go together | Built. The window doubles when they end within 250 ms, and halves past 500. A call times out after 10 s |

The cursor still passes a page only once all of it is durable. Messages, and what each costs a loop, are unchanged.

## What is left

- **The pause.** It began some 8 s into the copying in all three runs with the window, and is longer the more is paced. No request failed. Our guess is that the receiver's log waits for paced upkeep, but a lost answer's timeout is not ruled out.
- A page still waits for its listing and its last commit. By arithmetic that allows about 50 MB/s a shard at 20 ms. The next page could be listed meanwhile.
- The window doesn't tell distance from a source's queue. On a quick network it fills that queue for up to half a second, which delays only other copying.
- It has not run on the fleet.

# Over a long link, the feed fell to one key for each round trip

**Found by** an independent tester (a model) of [the fix for hot, large keys](hot-large-keys-outrun-the-feed.md), which brought it. No release had it.

**How it showed.** With a round trip of 80 ms and 400 writes of 5 KB a second, a backup still ran after 76 s, where 0.4.0 took 14. A mirror never caught up, so a switch failed.

**Cause.** One repeated value of 4 KiB counted as going in circles, though that happens in any catch-up. The partition's keys were then read one by one. `LargeReads` took each read's time for that of 64 KiB, and planned for values of 4 MiB, so beyond 39 ms it never sent two at once.

**Fix.** `Laps` adds up the repeated bytes, so small values must go round many times. `LargeReads` goes only by how long its reads take, and keeps five seconds of them in flight, up to 32. Ignoring values under 32 KiB lost on paper: enough of those can fill every page too.

**Test.** `FarFeedTest`, which failed before. The tester's script covers `Laps`.

**Cost.** Large values that follow small ones can be asked for 32 at a time, until the first has come.

# A slow clock and a restart end a named consumer's hold (open)

**Found by** an independent tester (a model) of the fixes to the standby, on real processes. It was run once, with no control.

One clock was two hours slow, and a consumer with `--keep 1h` reported while another node was stopped. It then missed 500 deletes, and was told to list every partition again.

By reading, [the fix for the feed's time](feed-time-in-the-future.md) brought this. A hold is now dated by the earliest time that the clocks allow, so it has already ended when the third clock returns. That fix stays, since without it a promotion claims writes that it lacks.

No fix has been tried, and it has no test yet.

# On a slow link, the feed threw large values away and asked for them again

**Found by** an independent tester (a model) of the operators' tools.

**How it showed.** `backup` of 12 values of 4 MiB over 20 Mbit/s had written 20 MiB after 300 s, and moved 687 MiB. 0.3.0, whose backup did not use the feed, took 28 s.

**Cause.** Pages leave out values of over 256 KiB, and up to 16 rounds read those at once, at first with 2 s for each. A read that timed out was repeated, behind its own first copy. Pages had the same kind of timeout.
The coordinator also [repeated requests whose values were arriving](batch-floods-a-slow-link.md). The first diagnosis blamed pages of 4 MiB, but no page carries such a value.

**Fix.** The feed's `Timeouts` count only the time in which no message is arriving on the loop. `LargeReads` starts with one read in flight, and allows as many values of the largest size as the link has been seen to carry in 5 s.
The same backup takes 26 s and moves 50 MiB. No message or format changed.

**Not chosen.** A timeout that triples after each failure. By arithmetic, at 1 Mbit/s the copies that were given up make the next attempts fail too.

**Test.** The two scenarios of `LargeValueFeedScenariosTest` that end in `CrossesTheLinkOnce`.

**Cost.** Reads of large values grow by one at a time, to at most 32 in flight for each reader. While a link stays saturated, a request that is really lost may take up to 140 s to be repeated.

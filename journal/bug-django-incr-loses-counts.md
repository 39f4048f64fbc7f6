# django-redis lost counts after a short outage

**Found by** the developers, and reproduced by an independent tester (a model) of the core.

**How it showed.** With two nodes paused for 1.8 s, 4,026 successful calls of `cache.incr` left the counter at 3,999.

**Cause.** django-redis takes any `ResponseError` from its script for "not an integer", and falls back on `GET` and `SET`, which race. Our refusals and uncertain outcomes were such errors.

**Fix.** For its two scripts, those errors get the prefix `LOADING`, which redis-py raises as a `ConnectionError` and does not retry. That covers overload and a stopping server too.
"Not an integer" stays an ordinary error. Closing the connection after an uncertain outcome would do as well, but would lose the reason.

**Test.** `OverloadTest.djangosIncrementNeverFailsWithAnErrorThatItWouldAnswerByReadingAndWriting`.

**Cost.** `incr` now raises during an outage. A client that is set to retry broken connections may count an uncertain call twice, as with Redis.

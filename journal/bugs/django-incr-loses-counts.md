# django-redis lost counts after a short outage

**Found by** the developers, and reproduced by an independent tester (a model) of the core.

**How it showed.** With two nodes paused for 1.8 s, 4,026 successful calls of `cache.incr` left the counter at 3,999.

**Cause.** django-redis takes any `ResponseError` from its script for "not an integer", and falls back on `GET` and `SET`, which race. Our refusals and uncertain outcomes were such errors.

**Fix.** For its two scripts, those errors get the prefix `LOADING`, which redis-py raises as a `ConnectionError`. That covers overload and a stopping server too. Uncertain outcomes [have since changed again](django-incr-counts-twice.md).
"Not an integer" stays an ordinary error.

**Test.** `OverloadTest.djangosIncrementNeverFailsWithAnErrorThatItWouldAnswerByReadingAndWriting`.

**Cost.** `incr` now raises during an outage.

# django-redis counted one call twice

**Found by** an independent tester (a model) of the clients, in [an earlier fix](django-incr-loses-counts.md).

**How it showed.** With redis-py 7.4.0 and `retry_on_timeout`, two nodes paused for 1.8 s. 43 of 2,990 calls of `cache.incr` added 2, and reported no error.

**Cause.** An uncertain outcome began with `LOADING`. redis-py raises that as a `ConnectionError`, which any retry policy of a current release covers. Redis says it only of a command that it did not run.

**Fix.** Every error reply becomes a `ConnectionError`, which is retried, or a `ResponseError`, which django-redis answers by reading and writing. So this outcome is now a line with no type byte.
redis-py raises `InvalidResponse`, which is neither. Refusals keep `LOADING`, since they are safe to repeat. The tester's case then counted 0 of 4,076 calls twice, and 0 of 3,183 with a plain `redis.Redis()`.

**Test.** `OverloadTest.djangosIncrementNeverFailsWithAnErrorThatItWouldAnswerByReadingAndWriting`.

**Cost.** That one reply is not valid RESP, and the client drops its connection. Only django-redis's two scripts can get it. Its `IGNORE_EXCEPTIONS` does not hide this error.

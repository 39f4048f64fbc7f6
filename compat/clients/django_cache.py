"""Uses a cluster as Django's cache, through django-redis. The arguments are its nodes' ports."""

import sys
from concurrent.futures import ThreadPoolExecutor

from django.conf import settings

settings.configure(
    SECRET_KEY="test",
    SESSION_CACHE_ALIAS="default",
    CACHES={
        name: {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": f"redis://127.0.0.1:{port}"}
        for name, port in zip(["default", "second", "third"], sys.argv[1:])
    },
)

from django.contrib.sessions.backends.cache import SessionStore
from django.core.cache import cache, caches


def race(call, times):
    """Calls from eight threads, through every node."""
    names = list(settings.CACHES)
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(lambda i: call(caches[names[i % len(names)]], i), range(times)))


cache.set("visits", 0, 3600)
counts = race(lambda each, _: each.incr("visits"), 800)
assert sorted(counts) == list(range(1, 801)), counts
assert cache.decr("visits", 100) == 700
assert 0 < cache.ttl("visits") <= 3600
try:
    cache.incr("absent")
    raise AssertionError("an absent key was incremented")
except ValueError:
    assert cache.incr("absent", 5, ignore_key_check=True) == 5

added = race(lambda each, i: each.add("winner", {"id": i}, 3600), 24)
assert added.count(True) == 1, added
assert cache.get("winner") == {"id": added.index(True)}

assert cache.touch("winner", 7200) and cache.ttl("winner") > 3600
assert cache.persist("winner") and cache.ttl("winner") is None
assert not cache.touch("never-set", 10)

session = SessionStore()
session["user"] = "ada"
session.create()
session["cart"] = 3
session.save()
assert dict(SessionStore(session.session_key).items()) == {"user": "ada", "cart": 3}
print("passed")

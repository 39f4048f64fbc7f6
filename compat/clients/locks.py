"""The locks of redis-py and django-redis, racing through several nodes."""

import sys
from concurrent.futures import ThreadPoolExecutor

import redis
from django.conf import settings
from redis.exceptions import LockNotOwnedError

PORTS = sys.argv[1:]
ROUNDS = 4

settings.configure(
    CACHES={
        port: {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": f"redis://127.0.0.1:{port}"}
        for port in PORTS
    }
)

from django.core.cache import caches


def count_under_locks(port: str) -> None:
    client = redis.Redis(host="127.0.0.1", port=int(port))
    cache = caches[port]
    for _ in range(ROUNDS):
        with client.lock("python:lock"):
            client.set("python:count", int(client.get("python:count") or 0) + 1)
        with cache.lock("lock"):
            cache.set("count", cache.get("count", 0) + 1)


with ThreadPoolExecutor(len(PORTS)) as pool:
    list(pool.map(count_under_locks, PORTS))
client = redis.Redis(host="127.0.0.1", port=int(PORTS[0]))
assert int(client.get("python:count")) == caches[PORTS[0]].get("count") == ROUNDS * len(PORTS)

lock = redis.RedisCluster(host="127.0.0.1", port=int(PORTS[0])).lock("python:lock", timeout=100)
assert lock.acquire(blocking=False) and lock.extend(1000) and client.ttl("python:lock") > 1000
client.set("python:lock", "another's")
try:
    lock.release()
    raise AssertionError("another's lock was released")
except LockNotOwnedError:
    print("passed")

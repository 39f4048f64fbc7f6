"""redis-py's transaction(), racing on one hash through several nodes."""

import sys
from concurrent.futures import ThreadPoolExecutor

import redis

ROUNDS = 20


def add_one(pipe: redis.client.Pipeline) -> None:
    count = int(pipe.hget("python:hash", "count") or 0)
    pipe.multi()
    pipe.hset("python:hash", "count", count + 1)


def race(client: redis.Redis) -> None:
    for _ in range(ROUNDS):
        client.transaction(add_one, "python:hash")


clients = [redis.Redis(host="127.0.0.1", port=int(port)) for port in sys.argv[1:]]
with ThreadPoolExecutor(len(clients)) as pool:
    list(pool.map(race, clients))
assert clients[0].hgetall("python:hash") == {b"count": b"%d" % (ROUNDS * len(clients))}
print("passed")

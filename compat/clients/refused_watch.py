"""Runs redis-py's transaction() on each key that it is sent, over one pooled connection."""

import json
import sys

import redis

client = redis.Redis(host="127.0.0.1", port=int(sys.argv[1]))


def add_one(key: str) -> int:
    def queue(pipe: redis.client.Pipeline) -> None:
        pipe.multi()
        pipe.incr(key)

    return client.transaction(queue, key)[0]


for line in sys.stdin:
    try:
        answer = {"reply": add_one(*json.loads(line))}
    except redis.RedisError as error:
        answer = {"error": str(error)}
    print(json.dumps(answer), flush=True)

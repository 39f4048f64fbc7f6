"""Drives redis-py for the shared checks, as driver.js does: python3 driver.py MODE PORT"""

import json
import logging
import sys

import redis

logging.disable()  # The cluster client logs each error that it also raises.
cluster = sys.argv[1] == "cluster"


def connect(*ports):
    if not cluster:
        return redis.Redis(host="127.0.0.1", port=ports[0], decode_responses=True)
    seeds = [redis.cluster.ClusterNode("127.0.0.1", port) for port in ports]
    return redis.RedisCluster(startup_nodes=seeds, decode_responses=True)


client = connect(int(sys.argv[2]))
client_ports = [node.port for node in client.get_nodes()] if cluster else []


def pipeline(key, *values):
    batch = client.pipeline(transaction=False)
    for value in values:
        batch.set(key, value)
        batch.get(key)
    return batch.execute()


def churn(*keys):
    batch = client.pipeline(transaction=False)
    for key in keys:
        batch.set(key, "open")
    for key in keys:
        batch.delete(key)
    deletes = batch.execute(raise_on_error=False)[len(keys) :]
    return [key for key, reply in zip(keys, deletes) if not isinstance(reply, Exception)]


def mset(*pairs):
    send = client.mset_nonatomic if cluster else client.mset
    return bool(send(dict(zip(pairs[::2], pairs[1::2]))))


SPECIAL = {
    "churn": churn,
    "del": lambda *keys: client.delete(*keys),
    "mget": lambda *keys: (client.mget_nonatomic if cluster else client.mget)(keys),
    "mset": mset,
    "nodes": lambda: len(client.get_primaries()),
    "pipeline": pipeline,
    "scan": lambda pattern: list(client.scan_iter(match=pattern, count=100)),
}


def as_sent(reply):
    """redis-py turns OK into True."""
    if isinstance(reply, list):
        return [as_sent(each) for each in reply]
    return "OK" if reply is True else reply


for line in sys.stdin.buffer:
    name, *args = json.loads(line)
    try:
        answer = {"reply": as_sent((SPECIAL.get(name) or getattr(client, name))(*args))}
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        answer = {"error": str(error)}
        # 4.3.4 can't reload the topology while its first seed is down: it tries to copy a lock.
        if "cannot pickle" in str(error):
            client = connect(*client_ports)
    print(json.dumps(answer), flush=True)

"""Records the feed, scans and backups while the faults go on."""
import json, struct, subprocess, threading, time

from clients import Error, Recorder, deflate, now
from model import collection

KINDS = ["string", "hash", "set", "zset"]


def event_value(event):
    value = event.get("value")
    if event["event"] != "put" or isinstance(value, str):
        return value and deflate(value)
    if event["type"] == "set":
        return collection("set", [(member, "") for member in value])
    if event["type"] == "hash":
        return collection("hash", value.items())
    return collection("zset", [(member, str(int(float(score)))) for member, score in value.items()])


def follow(cluster, name, flags, seconds=None):
    """Runs a consumer from its cursor, until it is killed after the seconds, or else has caught up."""
    start = now()
    words = [cluster.build / "bin/steadytail", "changes", *cluster.at, "--cursor", f"{name}.cursor", *flags]
    with open(cluster.folder / f"feed-{name}.log", "a") as log, open(cluster.folder / f"feed-{name}.jsonl", "a") as out:
        process = subprocess.Popen(["env", "STEADYTAIL_JAVA_OPTS=-XX:TieredStopAtLevel=1", *words] + ["--once"] * (not seconds),
                                   cwd=cluster.folder, stdout=subprocess.PIPE, stderr=log)
        timer = threading.Timer(seconds or 90, process.kill)
        timer.start()
        for line in process.stdout:
            if line.endswith(b"\n"):
                event = json.loads(line)
                fields = [event.get("key"), start, now(), event["event"], event_value(event),
                          event.get("version") or event.get("cause"), event["partition"]]
                out.write(json.dumps(fields) + "\n")
        timer.cancel()
    if process.wait() and not seconds:
        raise RuntimeError(f"the consumer {name} did not catch up")


def scan(cluster):
    start, cursor, keys, client = now(), "0", [], Recorder(cluster.folder, f"scan{time.time_ns()}")
    while now() < start + 120:
        try:
            reply = (client.connection or client.connect(("node", "gateway"))).ask("scan", cursor, "count", 500)
        except OSError:
            reply = Error()
        if isinstance(reply, Error):
            client.connect(("node", "gateway"))
            time.sleep(0.3)
            continue
        cursor = reply[0]
        keys += reply[1]
        if cursor == "0":
            return cluster.note("scans", start, now(), keys)
    raise TimeoutError("a scan does not end")


def stored_value(kind, data):
    if kind == "string":
        return deflate(data.decode("latin1"))
    count = int.from_bytes(data[:2], "big")
    table = 2 + 2 * count
    starts = [int.from_bytes(data[table + 3 * i:table + 3 * i + 3], "big") for i in range(count)]
    starts = [start - starts[0] + table + 3 * count for start in starts]
    rows = []
    for start, end in zip(starts, starts[1:] + [len(data)]):
        split = start + 1 + data[start]
        content = str(int(struct.unpack(">d", data[split:end])[0])) if kind == "zset" else data[split:end].decode()
        rows.append((data[start + 1:split].decode(), content))
    return collection(kind, rows)


def parts_of_backup(path):
    """Reads a backup of format 3 as docs/internals/formats.md describes it."""
    data, at = path.read_bytes(), 56
    while (mark := struct.unpack_from(">h", data, at)[0]) != -1:
        short, long = struct.unpack_from(">H", data, at + 2)[0], struct.unpack_from(">I", data, at + 2)[0]
        if mark == -2:
            yield "delete", data[at + 4:at + 4 + short].decode(), None, 0
            at += 8 + short
        elif mark == -3:
            yield "relist", short, None, 0
            at += 8
        elif mark == -4:
            at += 14 + long
        else:
            value, length = at + 14 + mark, long & 0xFFFFFF
            yield ("put", data[at + 14:value].decode(), stored_value(KINDS[long >> 24], data[value:value + length]),
                   struct.unpack_from(">q", data, at + 6)[0])
            at = value + length + 4


def backups(cluster):
    return sorted(cluster.folder.glob("*.backup"))


def back_up(cluster):
    """Adds to the chain. A backup that fails is resumed."""
    chain, start = backups(cluster), now()
    path = cluster.folder / f"{len(chain):02}.backup"
    cluster.insist("backup", "--name", "chain", *(["--after", chain[-1]] if chain else []), path)
    cluster.note("backups", start, now(), list(parts_of_backup(path)))

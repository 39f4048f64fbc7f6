"""Clients that record each call: key, start, end, route, command, outcome, reply, place in a pipeline."""
import hashlib, heapq, itertools, json, random, socket, ssl, threading, time

from model import collection

now = time.time
FAMILIES = "vvacewhsz"
READ_OF = {"h": "hgetall", "s": "smembers", "z": "zrange"}
RUN_ALL = ("local r = {} for i, c in ipairs(cjson.decode(ARGV[1])) do "
           "r[i] = redis.call(c[1], KEYS[1], unpack(c, 3)) end return r")
COUNT = ("local n = (redis.call('get', KEYS[1]) or 0) + ARGV[1] "
         "redis.call('set', KEYS[1], string.format('%d', n), 'keepttl') return n")


class Error(str):
    pass


def read_of(key):
    """A key's first letter says what it holds."""
    return (READ_OF.get(key[0], "get"),)


def inflate(word):
    """The record has NAME~N for a value whose N further bytes follow from its name."""
    word = str(word)
    if "~" not in word:
        return word
    return word + "~" + hashlib.shake_128(word.encode()).hexdigest(int(word.split("~")[1]) // 2)


def deflate(text):
    if "~" not in text:
        return text
    short = text.rpartition("~")[0]
    whole = short.partition("~")[2].isdigit() and inflate(short) == text
    return short if whole else "damaged " + text[:60]


def redis_words(key, command):
    name, *args = command
    match name:
        case "setpx" | "setat" | "cas":
            return [["set", key, args[0], {"setpx": "px", "setat": "pxat", "cas": "ifeq"}[name], args[1]]]
        case "setxx":
            return [["set", key, args[0], "xx"]]
        case "zrange":
            return [["zrange", key, 0, -1, "withscores"]]
        case "watch":
            return [["unwatch"], ["watch", key]]
        case "exec":
            return [["multi"], ["set", key, args[0]], ["exec"]]
        case "multi":
            return [["unwatch"], ["multi"], *(redis_words(key, part)[0] for part in args), ["exec"]]
        case "script":
            parts = [list(map(str, redis_words(key, part)[0])) for part in args]
            return [["eval", RUN_ALL, 1, key, json.dumps(parts)]]
        case "luaincr":
            return [["eval", COUNT, 1, key, args[0]]]
    return [[name, key, *args]]


def plain_reply(name, reply):
    if name == "exec" and isinstance(reply, list):
        return reply[0]
    if name == "smembers":
        return collection("set", [(member, "") for member in reply])
    if name in ("hgetall", "zrange", "zpopmin"):
        flat = sum(reply, []) if reply and isinstance(reply[0], list) else reply
        if name == "zpopmin":
            return flat
        return collection("hash" if name == "hgetall" else "zset", list(zip(flat[::2], flat[1::2])))
    return reply


class Connection:
    def __init__(self, route, timeout=5):
        self.route, self.java = route["name"], route["name"].startswith("java")
        self.socket = socket.create_connection(("127.0.0.1", route["port"]), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if route.get("ca"):
            context = ssl.create_default_context(cafile=route["ca"])
            self.socket = context.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.file = self.socket.makefile("rb")
        if route.get("password") and self.ask("auth", "ops", route["password"]) != "OK":
            raise ConnectionError("not signed in")

    def close(self):
        self.file.close()
        self.socket.close()

    def send(self, commands):
        self.socket.sendall("".join(
            f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in map(inflate, words))
            for words in commands).encode())

    def ask(self, *words):
        self.send([words])
        return self.read()

    def read(self):
        line = self.file.readline().decode("latin1")
        if not line.endswith("\r\n"):
            raise ConnectionError("closed")
        kind, rest = line[0], line[1:-2]
        if kind in "$*" and rest == "-1":
            return None
        if kind == "$":
            data = self.file.read(int(rest) + 2)
            if len(data) < int(rest) + 2:
                raise ConnectionError("closed")
            return deflate(data[:-2].decode("latin1"))
        if kind == "*":
            return [self.read() for _ in range(int(rest))]
        return {"-": Error, ":": int, "+": str}[kind](rest)


class Recorder:
    def __init__(self, folder, name):
        self.folder, self.name, self.connection = folder, name, None
        self.random, self.numbers = random.Random(f"{folder.name} {name}"), itertools.count()
        self.out = open(folder / f"calls-{name}.jsonl", "a")

    def unique(self):
        return f"{self.name}.{next(self.numbers)}"

    def connect(self, kinds=("node", "gateway", "java"), timeout=5):
        if self.connection:
            self.connection.close()
        for _ in range(1200):
            routes = json.loads((self.folder / "routes.json").read_text())
            kind = self.random.choice(kinds)
            try:
                self.connection = Connection(self.random.choice([r for r in routes if r["name"].startswith(kind)]), timeout)
                return self.connection
            except OSError:
                time.sleep(0.1)
        raise TimeoutError("nothing accepts a connection")

    def run(self, calls):
        """Sends (key, command) pairs as one pipeline, and returns an (outcome, reply) for each."""
        link, start, ends = self.connection, now(), []
        words = [[None] if link.java else redis_words(*call) for call in calls]
        try:
            if link.java:
                (key, (name, *args)), = calls
                link.socket.sendall(" ".join([name, key, *map(inflate, args), ".\n"]).encode())
            else:
                link.send(itertools.chain(*words))
            for (_, command), sent in zip(calls, words):
                replies = [link.read() for _ in sent]
                reply = replies[-1]
                if isinstance(reply, Error):
                    reply = next(r for r in replies if isinstance(r, Error))
                    outcome = {"REFUSED": "refused", "UNCERTAIN": "uncertain"}.get(reply.split()[0], "error")
                    ends.append((now(), outcome, reply[:120]))
                else:
                    ends.append((now(), "ok", plain_reply(command[0], reply)))
        except OSError:
            link.close()
            self.connection = None
            ends += [(now(), "unanswered", None)] * (len(calls) - len(ends))
        pipeline = self.unique() if len(calls) > 1 else None
        for place, ((key, command), (end, outcome, reply)) in enumerate(zip(calls, ends)):
            line = [key, start, end, link.route, command, outcome, reply, pipeline and [pipeline, place]]
            self.out.write(json.dumps(line) + "\n")
        self.out.flush()
        return [end[1:] for end in ends]

    def read_all(self, keys, kinds=("node", "gateway")):
        """Returns the values of the keys, less those that failed for a minute."""
        found, deadline = {}, now() + 60
        while (left := [key for key in keys if key not in found]) and now() < deadline:
            step = 1 if self.connect(kinds).java else 100
            for at in range(0, len(left), step):
                if not self.connection:
                    break
                batch = left[at:at + step]
                for key, (outcome, reply) in zip(batch, self.run([(key, read_of(key)) for key in batch])):
                    if outcome == "ok":
                        found[key] = reply
        return found


class Worker(Recorder):
    """Keys: v values, a appended to, c counters, e expiring, w watched, h hashes, s sets, z sorted sets."""

    def __init__(self, folder, name):
        super().__init__(folder, name)
        self.seen, self.due = {}, []

    def sized(self):
        return f"{self.unique()}~{self.random.choices([10, 200, 1000, 20000, 300000], [300, 200, 480, 18, 2])[0]}"

    def write(self, key, simple=False):
        pick, name = self.random.choice, self.unique()
        amount, member = self.random.randrange(1, 1000), pick("pqrstu")
        life, seen = pick([30, 150, 600, 3000, 15000]), self.seen.get(key) or "none"
        redis = not self.connection.java
        if redis and not simple and key[0] in "achsz" and self.random.random() < 0.25:
            wrap = pick(["multi", "script"])
            return (wrap, self.write(key, True), self.write(key, True))
        if key[0] in "hsz" and not simple and self.random.random() < 0.08:
            return pick([("del",), ("pexpire", life)])
        value = self.sized()
        return pick({
            "v": [("set", value)] * 5 + [("del",), ("del",), ("setnx", value), ("setxx", value), ("getdel",),
                                         ("cas", value, seen), ("delifeq", seen), ("getset", value)],
            "a": [("append", name + ",")] * 3 + [("set", name), ("getdel",)],
            "c": [("incrby", amount)] * 4 + [("set", str(amount))] + [("luaincr", amount)] * 2 * (redis and not simple),
            "e": [("setpx", name, life), ("setat", name, int(now() * 1000) + life)] * 2 + [
                ("pexpire", life), ("setnx", name), ("getset", name)] + [("persist",), ("pttl",)] * redis,
            "w": [("set", pick("AB")), ("del",)],
            "h": [("hset", member, name), ("hset", member, name), ("hdel", member), ("hincrby", "n", amount)],
            "s": [("sadd", member), ("sadd", member), ("srem", member)],
            "z": [("zadd", amount, member), ("zincrby", amount, member), ("zpopmin",)],
        }[key[0]])

    def shared_key(self):
        return f"{self.random.choice(FAMILIES)}:shared:{self.random.choice([0, 0, 0, 1, 2, 3])}"

    def any_command(self, key):
        return read_of(key) if self.random.random() < 0.5 else self.write(key)

    def on_shared_key(self):
        key = self.shared_key()
        if key[0] == "w" and self.random.random() < 0.5:
            watch = self.unique()
            if self.run([(key, ("watch", watch))])[0][0] == "ok":
                time.sleep(self.random.choice([0, 0.01, 0.1]))
                self.run([(key, ("exec", self.random.choice(["A", "B", watch]), watch))])
            return
        command = self.any_command(key)
        (outcome, reply), = self.run([(key, command)])
        if outcome == "ok" and command == ("get",):
            self.seen[key] = reply
        elif outcome != "ok":
            time.sleep(0.1)

    def on_quiet_key(self):
        """A key that is seldom written keeps the evidence of a lost write or a revived value."""
        if self.due and self.due[0][0] < now():
            key = heapq.heappop(self.due)[1]
            self.run([(key, read_of(key))])
        else:
            key = f"{self.random.choice('vvv' + FAMILIES)}:quiet:{self.unique()}"
        if self.connection:
            self.run([(key, self.write(key))])
        if self.random.random() < 0.75:
            heapq.heappush(self.due, (now() + self.random.choice([0, 1, 10, 60, 300]) * self.random.random(), key))

    def in_pipeline(self):
        own = [f"{family}:piped:{self.name}" for family in "vac"]
        keys = self.random.choices(own, k=self.random.randrange(2, 9))
        calls = [(key, self.any_command(key)) for key in keys]
        calls += [(key, read_of(key)) for key in (self.shared_key(), self.shared_key())]
        self.random.shuffle(calls)
        if any(outcome != "ok" for outcome, _ in self.run(calls)):
            time.sleep(0.3)

    def work(self, stop):
        while not stop.is_set():
            if not self.connection or self.random.random() < 0.01:
                self.connect()
            chance = self.random.random()
            if chance < 0.05 and not self.connection.java:
                self.in_pipeline()
            elif chance < 0.2:
                self.on_quiet_key()
            else:
                self.on_shared_key()
            time.sleep(self.random.random() * 0.02)


def work(folder, name, threads, stop):
    """The body of a process of workers. It fails if any of them does."""
    failures = []
    threading.excepthook = lambda failure: (failures.append(failure), threading.__excepthook__(failure))
    workers = [threading.Thread(target=Worker(folder, f"{name}{i}").work, args=(stop,)) for i in range(threads)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    raise SystemExit(bool(failures))

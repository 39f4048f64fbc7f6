"""What each command does to one key, written from the manual.

A value is None, a string, or (type, sorted rows). A state is (value, life, watches), where a life
is None or the earliest and latest time at which the value may expire.
"""
ABSENT = (None, None, frozenset())
READS = {"get", "hgetall", "smembers", "zrange", "pttl"}
ROUNDING = 0.011  # A step of under 10 ms passes for drift.
CLOCK_ERROR = 0.2
ANYTHING = object()
TYPES = {"hset": "hash", "hdel": "hash", "hincrby": "hash", "sadd": "set", "srem": "set",
         "zadd": "zset", "zincrby": "zset", "zpopmin": "zset"}


def collection(kind, rows):
    return (kind, tuple(sorted(rows))) if rows else None


def written(value, life):
    return ABSENT if value is None else (value, life, frozenset())


def life_of(call, millis):
    slack = CLOCK_ERROR + call.end - call.start
    return call.start + millis / 1000 - ROUNDING, call.end + millis / 1000 + slack


def on_collection(value, name, args):
    rows = dict(value[1]) if value else {}
    before = dict(rows)
    if name in ("hset", "sadd", "zadd"):
        member, content = {"hset": args, "sadd": (args[0], ""), "zadd": args[::-1]}[name]
        reply, rows[member] = int(member not in rows), str(content)
    elif name in ("hdel", "srem"):
        reply = int(rows.pop(args[0], None) is not None)
    elif name == "hincrby":
        reply = int(rows.get(args[0], 0)) + args[1]
        rows[args[0]] = str(reply)
    elif name == "zincrby":
        reply = rows[args[1]] = str(int(rows.get(args[1], 0)) + args[0])
    else:
        lowest = min(rows, key=lambda member: (int(rows[member]), member), default=None)
        reply = (lowest, rows.pop(lowest)) if rows else ()
    return collection(TYPES[name], rows.items()), reply, rows != before


def apply(state, command, call):
    """Returns the next state, the reply, and whether the key was written."""
    value, life, watches = state
    name, *args = command
    if name in TYPES:
        after, reply, wrote = on_collection(value, name, args)
        return written(after, life) if wrote else state, reply, wrote
    match name:
        case "get" | "hgetall" | "smembers" | "zrange":
            return state, value, False
        case "pttl":
            if not life:
                return state, -2 if value is None else -1, False
            least = life[0] - call.end - CLOCK_ERROR - (call.end - call.start)
            fits = max(0, least) <= call.reply / 1000 <= life[1] - call.start
            return state, call.reply if fits else "another time", False
        case "set":
            return written(args[0], None), "OK", True
        case "setpx":
            return written(args[0], life_of(call, args[1])), "OK", True
        case "setat":
            return written(args[0], (args[1] / 1000 - ROUNDING, args[1] / 1000 + ROUNDING)), "OK", True
        case "del":
            return ABSENT, ANYTHING, True
        case "setnx":
            return (written(args[0], None), 1, True) if value is None else (state, 0, False)
        case "setxx" | "cas":
            holds = value is not None if name == "setxx" else value == args[1]
            return (written(args[0], None), "OK", True) if holds else (state, None, False)
        case "delifeq":
            return (ABSENT, 1, True) if value == args[0] else (state, 0, False)
        case "getset":
            return written(args[0], None), value, True
        case "getdel":
            return (state, None, False) if value is None else (ABSENT, value, True)
        case "append":
            after = (value or "") + args[0]
            return written(after, life), len(after), True
        case "incrby" | "luaincr":
            total = int(value or 0) + args[0]
            return written(str(total), life), total, True
        case "pexpire":
            return (state, 0, False) if value is None else (written(value, life_of(call, args[0])), 1, True)
        case "persist":
            return (written(value, None), 1, True) if life else (state, 0, False)
        case "watch":
            return (value, life, watches | {args[0]}), "OK", False
        case "exec":
            return (written(args[0], None), "OK", True) if args[1] in watches else (state, None, False)
        case "multi" | "script":
            replies, any_wrote = [], False
            for part in args:
                state, reply, wrote = apply(state, part, call)
                replies.append(reply)
                any_wrote |= wrote
            return state, tuple(replies), any_wrote
    raise ValueError(name)

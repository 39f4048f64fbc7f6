"""Shows that the checker can fail: each case changes a real record so that it breaks one promise."""
import copy, itertools

import checker

TRIES = 20


def pairs(histories):
    """Yields an acknowledged write and the next call, where no other call of the key overlaps or has failed."""
    for history in histories:
        if len(history) < 30 and all(call.outcome == "ok" for call in history):
            calls = sorted(history, key=lambda call: call.start)
            if all(a.end < b.start for a, b in itertools.pairwise(calls)):
                for i, (first, second) in enumerate(itertools.pairwise(calls)):
                    if first.command[0] not in checker.READS and second.command[0] in checker.READS - {"pttl"}:
                        yield calls[:i], first, second


def doctored_pairs(histories):
    for before, write, read in pairs(histories):
        name, earlier = write.command[0], before[-1].reply if before else None

        def answering(value, **changes):
            return [*before, write, read._replace(reply=value, **changes)]

        if name == "set" and write.key[0] == "v":  # Other keys may have held the same value before.
            yield "lost write", answering(None)
            yield "invented value", answering("invented")
            yield "refused write read", [*before, write._replace(outcome="refused"), read]
            yield "key missing from a scan or backup", answering(None, command=("see",))
            failed = write._replace(start=write.start - 2e-6, end=write.start - 1e-6, command=("set", "old"), outcome="uncertain")
            yield "failed write undoes a later one", [failed, *answering("old")]
            yield "pipeline out of order", [*before, write._replace(command=("set", "old"), pipeline=("p", 0)),
                                            write._replace(pipeline=("p", 1)), read._replace(reply="old")]
        if name == "set" and earlier and earlier != read.reply:
            yield "stale read", answering(earlier)
            yield "read goes back", [*before, write._replace(outcome="uncertain"), read,
                                     read._replace(start=read.end + 1, end=read.end + 2, reply=earlier)]
        if name == "del" and earlier:
            yield "deleted key returns", answering(earlier)
            yield "deleted key in a scan", answering(checker.PRESENT, command=("see",))
        if name in ("setpx", "setat") and read.start > write.end + 20:
            yield "late expiry", answering(write.command[1])
        if name == "setpx" and read.end < write.start + write.command[2] / 1000 - 0.02:
            yield "early expiry", answering(None)
        if name in ("incrby", "luaincr"):
            yield f"{name} applied twice", [*before, write._replace(outcome="uncertain"),
                                            read._replace(reply=str(write.reply + write.command[1]))]
        if name == "setnx" and not write.reply and write.key[0] == "v":
            yield "second winner of SETNX", [*before, write._replace(reply=1)]
        if name in ("hset", "sadd", "zadd") and not before:
            yield f"{name} lost", answering(None)
        if name in ("multi", "script") and write.key[0] == "c":
            yield f"half a {name}", [*before, write._replace(outcome="uncertain"), read._replace(reply=str(write.reply[0]))]


def doctored_watches(histories):
    for history in histories:
        if history[0].key.startswith("w:shared"):
            answered = sorted((call for call in history if call.outcome == "ok"), key=lambda call: call.start)
            watches = {call.command[1]: call for call in answered if call.command[0] == "watch"}
            for write, call in itertools.pairwise(answered[:3000]):
                if (call.command[0] == "exec" and write.command[0] == "set"
                        and watches[call.command[2]].end < write.start and write.end < call.start):
                    yield "EXEC ignores a write", [call._replace(reply="OK") if c is call else c for c in history]


def doctored_records(record):
    def changed(**fields):
        other = copy.copy(record)
        vars(other).update(fields)
        return other

    feed = record.feeds["feed-named"]
    last = {event.key: event for event in feed if event.key}
    put = next(event for event in feed if event.value and last[event.key].value is None)
    live = next(key for key, value in record.final.items() if value)
    yield "feed misses a delete", changed(feeds={"feed-named": [e for e in feed if e.key != put.key or e.value]})
    yield "feed misses a key", changed(feeds={"feed-named": [e for e in feed if e.key != live]})
    yield "feed out of order", changed(feeds={"feed-named": [*feed, put, last[put.key]]})
    yield "restore loses a key", changed(restored=record.restored | {live: None})
    yield "a copy is missing", changed(copies=record.copies - 1)


def missed(record):
    """Prints how many cases of each kind were caught, and returns the kinds of which any passed."""
    caught, histories = {}, record.calls.values()
    for kind, history in itertools.chain(doctored_pairs(histories), doctored_watches(histories)):
        if len(caught.setdefault(kind, [])) < TRIES:
            caught[kind].append("not linearizable" in (checker.unexplained(history) or ()))
    for kind, other in doctored_records(record):
        caught[kind] = [any(checker.check_feeds(other)) or any(checker.check_ending(other))]
    print(f"caught {sum(map(sum, caught.values()))} of {sum(map(len, caught.values()))} doctored records, of {len(caught)} kinds:",
          {kind: sum(results) for kind, results in caught.items()})
    return [kind for kind, results in caught.items() if not all(results)]

"""Checks a record against the promises."""
import collections, json

from model import ABSENT, ANYTHING, READS, apply

Call = collections.namedtuple("Call", "key start end route command outcome reply pipeline", defaults=[None])
Event = collections.namedtuple("Event", "key since time kind value version partition")
PRESENT = ("present",)
FEED_AGE = 15  # What "shortly before" is taken to mean, in seconds.
LATE = 2  # An unanswered write takes its place within this many seconds, or never.
MOST_STATES = 300_000


def frozen(data):
    return tuple(map(frozen, data)) if isinstance(data, list) else data


def lines(path):
    return [json.loads(line) for line in open(path)] if path.exists() else []


class Record:
    def __init__(self, folder):
        self.calls = collections.defaultdict(list)
        for path in folder.glob("calls-*"):
            for line in lines(path):
                self.calls[line[0]].append(Call(*frozen(line)))
        self.feeds = {path.stem: [Event(*frozen(line)) for line in lines(path)] for path in folder.glob("feed-*.jsonl")}
        self.scans = [(start, end, set(keys)) for start, end, keys in lines(folder / "scans.jsonl")]
        final, self.copies = (lines(folder / "final.jsonl") or [({}, 0)])[0]
        self.final = {key: frozen(value) for key, value in final.items()}
        self.restored = {k: frozen(v) for found, in lines(folder / "restored.jsonl") for k, v in found.items()}
        self.backups = list(self.replay(lines(folder / "backups.jsonl")))

    def replay(self, chain):
        """Yields what the chain holds after each backup, and the keys that a relisting may have dropped."""
        partition = {event.key: event.partition for feed in self.feeds.values() for event in feed}
        held, unknown = collections.defaultdict(dict), set()
        for start, end, parts in chain:
            for kind, key, value, _ in parts:
                if kind == "relist":
                    held[key].clear()
                    unknown |= held.pop(None, {}).keys()
                else:
                    held[partition.get(key)][key] = frozen(value)
                    unknown.discard(key)
            yield start, end, {k: v for values in held.values() for k, v in values.items()}, set(unknown)

    def histories(self, keys):
        """Scans, backups and events join a key's calls, as reads that last long."""
        events = collections.defaultdict(list)
        for name, feed in self.feeds.items():
            for event in feed:
                if event.key in keys:
                    start = max(event.since, event.time - FEED_AGE)
                    events[event.key].append(sighting(event.key, start, event.time, name, event.value))
        for key in keys:
            yield key, self.calls[key] + events[key] + [
                sighting(key, start, end, "scan", PRESENT if key in listed else None) for start, end, listed in self.scans
            ] + [sighting(key, start, end, "backup", held.get(key))
                 for start, end, held, unknown in self.backups if key not in unknown]


def sighting(key, start, end, route, value):
    return Call(key, start, end, route, ("see",), "ok", value)


def relevant(history):
    """Leaves out what must have had no effect. If it had one, some other answer can't be explained."""
    calls = [call._replace(end=call.end + LATE) if call.outcome == "unanswered" else call for call in history
             if call.outcome not in ("refused", "error")
             and (call.outcome == "ok" or call.command[0] not in READS | {"watch"})
             and (call.command[0], call.outcome, call.reply) != ("exec", "ok", None)]
    used = {call.command[2] for call in calls if call.command[0] == "exec"}
    return [call for call in calls if call.command[0] != "watch" or call.command[1] in used]


class Search:
    """Follows every order of one key's calls that explains the answers so far.

    A possibility is a state and the set of open calls that have had their turn, as bits. A failed write stays
    open until every possibility has applied it, or has applied an acknowledged write that began after its error.
    """

    def __init__(self):
        self.possible, self.open, self.after = {(ABSENT, 0)}, {}, {}
        self.sightings, self.used, self.seeing, self.failed = collections.defaultdict(int), 0, 0, 0

    def begin(self, call):
        bit = ~self.used & (self.used + 1)
        self.used |= bit
        if call.command[0] == "see":
            self.sightings[call.reply] |= bit
            self.seeing |= bit
            self.after[bit] = call.start
            return bit
        self.after[bit] = sum(b for b, other in self.open.items() if self.precedes(other, call))
        self.open[bit] = call
        self.failed |= bit * (call.outcome != "ok")
        return bit

    @staticmethod
    def precedes(first, second):
        return (first.pipeline and second.pipeline and first.pipeline[0] == second.pipeline[0]
                and first.outcome == second.outcome == "ok" and not {first.command[0], second.command[0]} <= READS)

    def seen(self, state):
        value, life, _ = state
        bits = self.sightings.get(value, 0) | (0 if value is None else self.sightings.get(PRESENT, 0))
        left = bits if life else 0
        while left:
            bit = left & -left
            left ^= bit
            bits ^= bit * (self.after[bit] > life[1])
        return bits

    def steps(self, state, done, time):
        life = state[1]
        if life and time >= life[0]:
            yield ABSENT, done
        for bit, call in self.open.items():
            if done & bit or self.after[bit] & ~done or life and call.start > life[1]:
                continue
            following, reply, wrote = apply(state, call.command, call)
            if call.outcome != "ok":
                if wrote:
                    yield following, done | bit
            elif reply is ANYTHING or reply == call.reply:
                settled = wrote and self.failed and sum(
                    b for b, other in self.open.items() if b & self.failed and other.end < call.start)
                yield following, done | bit | settled

    def end(self, bit, call):
        """Returns whether the call's answer can be explained."""
        todo = [(state, done | self.seen(state)) for state, done in self.possible]
        visited, reached = set(todo), collections.defaultdict(list)
        while todo:
            state, done = todo.pop()
            if done & bit:
                reached[state, done & ~(self.seeing | self.failed)].append(done)
                continue
            for following, bits in self.steps(state, done, call.end):
                step = (following, bits | self.seen(following))
                if step not in visited:
                    visited.add(step)
                    todo.append(step)
            if len(visited) > MOST_STATES:
                raise OverflowError
        best = [(state, done) for (state, _), all_done in reached.items() for done in self.best(all_done)]
        closed = self.failed
        for _, done in best:
            closed &= done
        self.close(closed | bit, call)
        self.possible = {(state, done & self.used) for state, done in best}
        return bool(best)

    def best(self, all_done):
        """It is never worse to have explained more sightings, with fewer failed writes used up."""
        kept = []
        for merit in sorted((done ^ self.failed for done in all_done), key=int.bit_count, reverse=True):
            if all(merit & ~other for other in kept):
                kept.append(merit)
        return [merit ^ self.failed for merit in kept]

    def close(self, bits, call):
        self.used, self.seeing, self.failed = self.used & ~bits, self.seeing & ~bits, self.failed & ~bits
        if call.command[0] == "see":
            self.sightings[call.reply] &= ~bits
        self.open = {bit: other for bit, other in self.open.items() if not bit & bits}
        for bit in self.open:
            self.after[bit] &= ~bits


def unexplained(history):
    """Returns None if the history is linearizable, or else a verdict and the call at which the search ended."""
    calls, search, bits = relevant(history), Search(), {}
    moments = sorted(moment for i, call in enumerate(calls) for moment in ((call.start, 0, i), (call.end, 1, i)))
    for _, ending, i in moments:
        try:
            if not ending:
                bits[i] = search.begin(calls[i])
            elif calls[i].outcome == "ok" and not search.end(bits.pop(i), calls[i]):
                return "not linearizable", calls[i]
        except OverflowError:
            return "undecided", calls[i]
    return None


def check_keys(record, keys):
    for _, history in record.histories(keys):
        if verdict := unexplained(history):
            yield verdict


def check_feeds(record):
    for name, feed in record.feeds.items():
        partitions, last = collections.defaultdict(dict), {}
        for event in feed:
            if event.kind == "relist":
                partitions[event.partition].clear()
                if event.version == "loss" or event.version == "purged" and name == "feed-named":
                    yield "needless relisting", name, event
            elif event.key:
                partitions[event.partition][event.key] = event.value
                before = last.get(event.key, event)
                if event.version < before.version or event.version == before.version and event.value != before.value:
                    yield "events out of order", name, before, event
                last[event.key] = event
        copy = {key: value for values in partitions.values() for key, value in values.items()}
        for key in copy.keys() | record.final.keys() if record.final else ():
            if copy.get(key) != record.final.get(key):
                yield "the feed missed a state", name, key, copy.get(key), record.final.get(key)


def check_ending(record):
    if unread := record.calls.keys() - record.final.keys():
        yield "unreadable at the end", len(unread), min(unread)
    live = sum(value is not None for value in record.final.values())
    if record.copies != 3 * live:
        yield "not three copies", record.copies, live
    for key, value in record.final.items():
        if record.restored.get(key, "unread") != value:
            yield "restored wrongly", key, record.restored.get(key, "unread"), value
    for listed in [scan[2] for scan in record.scans] + [backup[2].keys() for backup in record.backups]:
        for key in listed - record.calls.keys():
            yield "a key that nobody wrote", key
    for calls in record.calls.values():
        yield from (("unexpected error", call) for call in calls if call.outcome == "error")


def check(record):
    return [*check_keys(record, record.calls.keys()), *check_feeds(record), *check_ending(record)]


def counts(record, folder):
    calls = [call for calls in record.calls.values() for call in calls]
    counters = collections.Counter()
    for last in {pid: found for pid, found in lines(folder / "counters.jsonl") if found}.values():
        counters.update({name.split('"')[1]: int(n) for name, n in last.items()})

    def tally(items):
        return dict(collections.Counter(items).most_common())

    return {"calls": len(calls), "keys": len(record.calls), "outcomes": tally(call.outcome for call in calls),
            "answered by route": tally(call.route for call in calls if call.outcome == "ok"),
            "answered by command": tally(call.command[0] for call in calls if call.outcome == "ok"),
            "watches": tally(str(call.reply) for call in calls if call.outcome == "ok" and call.command[0] == "exec"),
            "events": tally(e.kind if e.key else f"{e.kind} {e.version}" for feed in record.feeds.values() for e in feed),
            "scans": len(record.scans), "backups": len(record.backups),
            "faults": tally(line[2] for line in lines(folder / "log.jsonl") if line[1] == "fault"),
            "nodes' counters": dict(counters)}

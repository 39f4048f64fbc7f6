import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;

/** Keys of one slot with one writer at a time, so that their states have a known order. */
final class Owned {
  private static final long ROUNDING = 11_000;
  private static final long CLOCK_ERROR = 200_000;

  final int id;
  final List<Key> keys;
  final ReentrantLock writer = new ReentrantLock();

  /** An unanswered write may apply over a later one, so none follows it. */
  volatile boolean isRetired;

  private int rank;
  private boolean lastFailed;

  Owned(int id, String... shapes) {
    this.id = id;
    keys = IntStream.range(0, shapes.length).mapToObj(i -> new Key(id, i, shapes[i])).toList();
  }

  private void note(Entry.Kind kind, Caller.Result result, int place, long... data) {
    Load.note(
        new Entry(
            id, kind, result.outcome(), result.route(), place, result.start(), result.end(), data));
  }

  /** Writes that fail in a row have no order among themselves, so they share a rank. */
  private void noteWrite(Caller.Result result) {
    long[] state = new long[keys.size() * Entry.VIEWS];
    for (int i = 0; i < keys.size(); i++) {
      for (int view = 0; view < keys.get(i).views(); view++) {
        state[i * Entry.VIEWS + view] = keys.get(i).digestOfModel(view);
      }
    }
    rank += lastFailed && !result.isOk() ? 0 : 2;
    lastFailed = !result.isOk();
    isRetired |= result.outcome() == Entry.Outcome.UNANSWERED;
    note(Entry.Kind.WRITE, result, rank, state);
  }

  /** Changes some of the keys atomically, and tries again until that is acknowledged. */
  void change(Caller caller, int route) {
    if (isRetired || !Load.isRunning) {
      return;
    }
    List<Key.Edit> edits = some().stream().map(Key::edit).toList();
    boolean asScript = keys.size() > 1 && Caller.chance(0.3);
    for (boolean isCertain = true; !isRetired && Load.isRunning; Load.pause(100)) {
      var result = caller.call(route, asScript, edits.stream().map(Key.Edit::words).toList());
      noteWrite(result);
      if (result.isOk()) {
        for (int i = 0; isCertain && i < edits.size(); i++) {
          if (edits.get(i).reply() instanceof Long count) {
            note(Entry.Kind.REPLY, result, rank, count, (Long) result.replies().get(i));
          }
        }
        return;
      }
      isCertain &= result.outcome() == Entry.Outcome.REFUSED;
    }
  }

  /** One plain or conditional write of a lone string. */
  void write(Caller caller, int route) {
    Key key = keys.getFirst();
    String old = key.string();
    String value = Key.newValue();
    List<String> words =
        switch (Caller.below(12)) {
          case 0 -> List.of("DEL", key.name);
          case 1 -> List.of("GETDEL", key.name);
          case 2, 3 -> List.of("GETSET", key.name, value);
          case 4, 5 ->
              lastFailed
                  ? List.of("GETSET", key.name, value)
                  : old == null
                      ? List.of("SETNX", key.name, value)
                      : List.of("SET", key.name, value, "IFEQ", old);
          default -> List.of("SET", key.name, value);
        };
    var result = caller.call(route, false, List.of(words));
    key.put("", words.size() == 2 ? null : value);
    noteWrite(result);
    Object reply = result.isOk() ? result.replies().getFirst() : null;
    if (result.isOk() && words.getFirst().startsWith("GET")) {
      note(Entry.Kind.FOUND, result, rank, 0, Key.digest(reply));
    } else if (result.isOk() && (words.size() == 5 || words.getFirst().equals("SETNX"))) {
      note(Entry.Kind.REPLY, result, rank, Key.digest(old == null ? 1L : "OK"), Key.digest(reply));
    }
  }

  /** Starts a plain read or write of a lone string. The result waits for its end, and notes it. */
  Runnable start(Caller caller, boolean mayWrite) {
    Key key = keys.getFirst();
    if (mayWrite && !writer.isHeldByCurrentThread() && writer.tryLock()) {
      if (!isRetired) {
        key.put("", Key.newValue());
        var put = caller.start(List.of("SET", key.name, key.string()));
        return () -> {
          noteWrite(put.join());
          writer.unlock();
        };
      }
      writer.unlock();
    }
    var get = caller.start(key.read(0));
    return () -> {
      Caller.Result got = get.join();
      long seen = got.isOk() ? Key.digest(got.replies().getFirst()) : 0;
      note(Entry.Kind.READ, got, Entry.ANY_RANK, 0, seen);
    };
  }

  /** Gives a lone string a short life, and may try to lengthen it just as it ends. */
  void live(Caller caller, int route) {
    Key key = keys.getFirst();
    key.put("", Key.newValue());
    long life = new int[] {40, 150, 600}[Caller.below(3)];
    long at = Load.now() / 1000 + life;
    boolean isAbsolute = Caller.chance(0.6);
    var words =
        List.of(
            "SET",
            key.name,
            key.string(),
            isAbsolute ? "PXAT" : "PX",
            "" + (isAbsolute ? at : life));
    var set = caller.call(route, false, List.of(words));
    noteWrite(set);
    long earliest = (isAbsolute ? at * 1000 : set.start() + life * 1000) - ROUNDING;
    long latest =
        isAbsolute ? at * 1000 + ROUNDING : 2 * set.end() - set.start() + life * 1000 + CLOCK_ERROR;
    Entry.Outcome fate = set.outcome();
    if (set.isOk() && Caller.chance(0.5)) {
      Load.pause(at - Load.now() / 1000 - 8 + Caller.below(12));
      var renewal = caller.call(route, false, List.of(List.of("PEXPIRE", key.name, "86400000")));
      if (renewal.isOk() && renewal.replies().getFirst().equals(1L)) {
        note(Entry.Kind.REPLY, renewal, rank, 0, renewal.start() > latest ? 1 : 0);
        Load.pause(40);
        return;
      } else if (renewal.isOk()) {
        note(Entry.Kind.READ, renewal, Entry.ANY_RANK, 0, Entry.ABSENT);
      } else if (renewal.outcome() != Entry.Outcome.REFUSED) {
        fate = renewal.outcome();
        isRetired = true;
      }
    }
    var expiry = new Caller.Result(fate, set.route(), earliest, Math.max(latest, set.end()), null);
    note(Entry.Kind.EXPIRY, expiry, set.isOk() ? rank + 1 : rank, new long[Entry.VIEWS]);
    Load.pause(at - Load.now() / 1000 + 40);
  }

  private List<Key> some() {
    var chosen = new ArrayList<>(keys);
    Collections.shuffle(chosen);
    return chosen.subList(0, 1 + Caller.below(keys.size()));
  }

  /** Reads some keys at one moment. Collections are read whole in the given share of calls. */
  void read(Caller caller, int route, Entry.Kind kind, double whole) {
    List<Key> chosen = keys.size() == 1 ? keys : some();
    int[] views =
        chosen.stream()
            .mapToInt(
                k -> k.views() == 1 || Caller.chance(whole) ? 0 : 1 + Caller.below(k.views() - 1))
            .toArray();
    read(caller, route, kind, chosen, views);
  }

  boolean read(Caller caller, int route, Entry.Kind kind, List<Key> chosen, int... views) {
    var commands = IntStream.range(0, views.length).mapToObj(i -> chosen.get(i).read(views[i]));
    var result = caller.call(route, false, commands.toList());
    long[] seen = new long[2 * result.replies().size()];
    for (int i = 0; i < result.replies().size(); i++) {
      seen[2 * i] = (long) keys.indexOf(chosen.get(i)) * Entry.VIEWS + views[i];
      seen[2 * i + 1] = chosen.get(i).digestOfReply(views[i], result.replies().get(i));
    }
    note(kind, result, Entry.ANY_RANK, seen);
    return result.isOk();
  }
}

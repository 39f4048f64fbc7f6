import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Four lists of one slot, to which many callers append, singly and in transactions. Three are
 * strings, and the last is a set, which keeps the order of its members.
 */
final class Shared {
  static final int LISTS = 4;
  private static final int WIDTH = 12;

  final int id;
  final AtomicInteger appends = new AtomicInteger();

  Shared(int id) {
    this.id = id;
  }

  private String key(int list) {
    return "l{" + id + "}" + list;
  }

  private static boolean isSet(int list) {
    return list == LISTS - 1;
  }

  private static List<Integer> some() {
    var lists = new ArrayList<>(List.of(0, 1, 2, 3));
    Collections.shuffle(lists);
    return lists.subList(0, 1 + Caller.below(3));
  }

  private void note(Entry.Kind kind, Caller.Result r, List<Long> data) {
    long[] words = data.stream().mapToLong(Long::longValue).toArray();
    Load.note(new Entry(id, kind, r.outcome(), r.route(), 0, r.start(), r.end(), words));
  }

  /** A transaction may also read a list that it doesn't write, so that write skew would show. */
  void append(Caller caller) {
    long token = Load.SERIAL.incrementAndGet();
    String text = "%012x".formatted(token);
    List<Integer> lists = some();
    var commands = new ArrayList<List<String>>();
    lists.forEach(i -> commands.add(List.of(isSet(i) ? "SADD" : "APPEND", key(i), text)));
    int other = Caller.below(LISTS);
    boolean looks = !lists.contains(other) && Caller.chance(0.5);
    if (looks) {
      commands.add(reading(other));
    }
    int route = Caller.below(commands.size() == 1 ? 3 : 2) + (commands.size() == 1 ? 0 : 1);
    var result = caller.call(route, Caller.chance(0.2), commands);
    appends.incrementAndGet();
    var data = new ArrayList<>(List.of(token, (long) lists.size()));
    for (int i = 0; i < lists.size(); i++) {
      long reply = result.isOk() ? (Long) result.replies().get(i) : 0;
      // A set answers 1 for a new member. Any other answer becomes a length that no list has.
      long length = !result.isOk() ? 0 : isSet(lists.get(i)) ? reply - 1 : reply / WIDTH;
      Collections.addAll(data, (long) lists.get(i), length);
    }
    if (looks && result.isOk()) {
      data.addAll(sight(other, result.replies().getLast()));
    }
    note(Entry.Kind.APPEND, result, data);
    if (!result.isOk()) {
      Load.pause(100);
    }
  }

  void look(Caller caller) {
    List<Integer> lists = some();
    var result = caller.call(Caller.below(3), false, lists.stream().map(this::reading).toList());
    var data = new ArrayList<>(List.of(0L, 0L));
    for (int i = 0; i < result.replies().size(); i++) {
      data.addAll(sight(lists.get(i), result.replies().get(i)));
    }
    note(Entry.Kind.LOOK, result, data);
  }

  boolean readLast(Caller caller, int list) {
    var result = caller.call(Caller.JAVA, false, List.of(reading(list)));
    if (result.isOk()) {
      var data = new ArrayList<>(List.of((long) list));
      data.addAll(tokens(result.replies().getFirst()));
      note(Entry.Kind.LIST, result, data);
    }
    return result.isOk();
  }

  private List<String> reading(int list) {
    return List.of(isSet(list) ? "SMEMBERS" : "GET", key(list));
  }

  private static List<Long> sight(int list, Object reply) {
    List<Long> tokens = tokens(reply);
    return List.of((long) list, (long) tokens.size(), tokens.stream().reduce(0L, Entry::mix));
  }

  private static List<Long> tokens(Object reply) {
    List<Long> tokens = new ArrayList<>();
    if (reply instanceof List<?> members) {
      members.forEach(member -> tokens.add(Long.parseLong((String) member, 16)));
    } else if (reply instanceof String text) {
      for (int at = 0; at < text.length(); at += WIDTH) {
        tokens.add(Long.parseLong(text, at, at + WIDTH, 16));
      }
    }
    return tokens;
  }
}

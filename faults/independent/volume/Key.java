import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** What a key's only writer has put into it: a string (v), hash (h), set (s) or sorted set (z). */
final class Key {
  /** A command, and the count that it must answer when it first applies, if any. */
  record Edit(List<String> words, Long reply) {}

  final String name;
  private final char type;
  private final int members;
  private final Map<String, String> rows = new HashMap<>();
  private final TreeSet<Map.Entry<String, String>> byScore =
      new TreeSet<>(
          Comparator.comparing((Map.Entry<String, String> row) -> Long.valueOf(row.getValue()))
              .thenComparing(Map.Entry::getKey));
  private long sum;

  /** The shape is the type's letter and the most members. */
  Key(int group, int place, String shape) {
    type = shape.charAt(0);
    members = Integer.parseInt(shape.substring(1));
    name = "o{" + group + "}" + place;
  }

  static long digest(Object reply) {
    return reply == null ? Entry.ABSENT : Entry.mix(reply.hashCode(), reply.toString().length());
  }

  static String newValue() {
    int luck = Caller.below(2000);
    String word = Long.toHexString(Load.SERIAL.incrementAndGet()) + ".";
    return word.repeat((luck == 0 ? 100_000 : luck < 700 ? 1000 : 40) / word.length());
  }

  private static long digestOfRow(Object member, Object value) {
    return Entry.mix(digest(member), digest(value));
  }

  int views() {
    return type == 'v' ? 1 : type == 'z' ? 4 : 3;
  }

  private String member(int number) {
    return number + "m".repeat(type == 'h' || members > 60_000 ? 1 : 60);
  }

  List<String> read(int view) {
    String[] verbs =
        switch (type) {
          case 'v' -> new String[] {"GET"};
          case 'h' -> new String[] {"HGETALL", "HGET", "HLEN"};
          case 's' -> new String[] {"SMEMBERS", "SISMEMBER", "SCARD"};
          default -> new String[] {"ZRANGE", "ZSCORE", "ZCARD", "ZRANGE"};
        };
    if (verbs[view].equals("ZRANGE")) {
      return List.of("ZRANGE", name, "0", view == 0 ? "-1" : "9", "WITHSCORES");
    }
    return view == 1 ? List.of(verbs[1], name, member(0)) : List.of(verbs[view], name);
  }

  long digestOfReply(int view, Object reply) {
    if (!(reply instanceof List<?> all)) {
      return reply instanceof Long count ? count : digest(reply);
    }
    long total = 0;
    for (int i = 0; i < all.size(); i += type == 's' ? 1 : 2) {
      long row = digestOfRow(all.get(i), type == 's' ? "" : all.get(i + 1));
      total = view == 0 ? total + row : Entry.mix(total, row);
    }
    return total;
  }

  long digestOfModel(int view) {
    return switch (view) {
      case 0 -> type == 'v' ? digest(rows.get("")) : sum;
      case 1 -> type == 's' ? rows.containsKey(member(0)) ? 1 : 0 : digest(rows.get(member(0)));
      case 2 -> rows.size();
      default -> {
        long total = 0;
        for (var row : byScore.stream().limit(10).toList()) {
          total = Entry.mix(total, digestOfRow(row.getKey(), row.getValue()));
        }
        yield total;
      }
    };
  }

  String string() {
    return rows.get("");
  }

  /** Null removes the member. Returns whether it came or went. */
  boolean put(String member, String value) {
    String old = value == null ? rows.remove(member) : rows.put(member, value);
    if (old != null) {
      sum -= digestOfRow(member, old);
      if (type == 'z') {
        byScore.remove(Map.entry(member, old));
      }
    }
    if (value != null) {
      sum += digestOfRow(member, value);
      if (type == 'z') {
        byScore.add(Map.entry(member, value));
      }
    }
    return (old == null) != (value == null);
  }

  /** Makes a change that is harmless to repeat. */
  Edit edit() {
    if (Caller.chance(type == 'v' ? 0.15 : members > 5000 ? 0.0005 : 0.005)) {
      List.copyOf(rows.keySet()).forEach(member -> put(member, null));
      return new Edit(List.of("DEL", name), null);
    } else if (type == 'v') {
      put("", newValue());
      return new Edit(List.of("SET", name, string()), null);
    }
    boolean grows = rows.size() < members * 0.7 && members > 100;
    boolean removes = !grows && Caller.chance(0.2);
    int count = grows ? members / 8 : new int[] {1, 1, 1, 3, 40}[Caller.below(5)];
    Set<String> chosen = new HashSet<>(Caller.chance(0.5) ? Set.of(member(0)) : Set.of());
    for (int i = Math.min(count, 1000); i > 0; i--) {
      chosen.add(member(Caller.below(members)));
    }
    if (removes && type == 'z' && !byScore.isEmpty()) {
      chosen.add(byScore.first().getKey());
    }
    String verb = type == 'h' ? removes ? "DEL" : "SET" : removes ? "REM" : "ADD";
    var words = new ArrayList<>(List.of(Character.toUpperCase(type) + verb, name));
    long changed = 0;
    for (String member : chosen) {
      String number = Long.toString(Load.SERIAL.incrementAndGet() * 7919 % 1_000_003);
      String value = removes ? null : type == 's' ? "" : number.repeat(type == 'h' ? 30 : 1);
      changed += put(member, value) ? 1 : 0;
      words.addAll(
          removes || type == 's'
              ? List.of(member)
              : type == 'h' ? List.of(member, value) : List.of(value, member));
    }
    return new Edit(words, changed);
  }
}

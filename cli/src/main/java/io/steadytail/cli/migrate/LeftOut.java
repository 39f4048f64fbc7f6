package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The keys that don't fit, as far as is known. Any thread may call it. */
final class LeftOut {
  private static final int MOST_NAMES = 100_000;
  private static final int SHOWN_BYTES = 200;

  private final Map<KeyName, Omission> named = new LinkedHashMap<>();

  /** These can't be taken back, or told from repeats. */
  private final Map<Omission, Tally> unnamed = new EnumMap<>(Omission.class);

  private record Tally(long count, String example) {
    Tally plus(Tally other) {
      return new Tally(count + other.count, example);
    }
  }

  /** Returns whether it is known to be new. */
  synchronized boolean add(byte[] key, Omission why) {
    var name = new KeyName(key);
    if (named.size() < MOST_NAMES || named.containsKey(name)) {
      return named.put(name, why) == null;
    }
    unnamed.merge(why, new Tally(1, printable(key)), Tally::plus);
    return false;
  }

  synchronized void remove(byte[] key) {
    named.remove(new KeyName(key));
  }

  synchronized long count() {
    return named.size() + unnamed.values().stream().mapToLong(Tally::count).sum();
  }

  /** The keys whose omission {@linkplain Omission#mayLapse may lapse}, as far as it has names. */
  synchronized List<KeyName> mayComeToFit() {
    return named.entrySet().stream()
        .filter(each -> each.getValue().mayLapse())
        .map(Map.Entry::getKey)
        .toList();
  }

  synchronized boolean namesAllThatMayComeToFit() {
    return unnamed.keySet().stream().noneMatch(Omission::mayLapse);
  }

  /** For each reason, how many keys it applies to, and one of them. */
  static Map<Omission, String> describe(List<LeftOut> parts) {
    Map<Omission, Tally> tallies = new EnumMap<>(Omission.class);
    parts.forEach(part -> part.addTo(tallies));
    Map<Omission, String> texts = new EnumMap<>(Omission.class);
    tallies.forEach(
        (why, tally) ->
            texts.put(
                why,
                "%,d keys %s, such as '%s'"
                    .formatted(tally.count, why.description, tally.example)));
    return texts;
  }

  /** What stands in the way of calling the two sides equal. */
  static List<String> problems(List<LeftOut> parts) {
    Collection<String> texts = describe(parts).values();
    return texts.isEmpty()
        ? List.of()
        : List.of(
            "left out %s. To accept this, give --allow-omissions"
                .formatted(String.join("; and ", texts)));
  }

  static void announce(byte[] key, Omission why) {
    System.out.println("won't fit (" + why.label + "): " + printable(key));
  }

  static String printable(byte[] key) {
    return new String(key, 0, Math.min(key.length, SHOWN_BYTES), UTF_8).replaceAll("\\p{C}", "?");
  }

  private synchronized void addTo(Map<Omission, Tally> tallies) {
    named.forEach(
        (key, why) -> tallies.merge(why, new Tally(1, printable(key.bytes())), Tally::plus));
    unnamed.forEach((why, tally) -> tallies.merge(why, tally, Tally::plus));
  }
}

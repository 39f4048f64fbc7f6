package io.steadytail.compat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Seeded commands on collections, sound and faulty, from the shapes in {@code typed-shapes.txt}.
 */
final class RandomCommands {
  private static final List<String> NUMBERS =
      List.of(
          "0",
          "1",
          "2",
          "3",
          "-1",
          "-2",
          "7",
          "100",
          "9223372036854775807",
          "-9223372036854775808");
  private static final List<String> SCORES =
      List.of(
          "0",
          "1",
          "2",
          "2",
          "-1.5",
          "0.25",
          "3e2",
          "1e21",
          "5e18",
          "1.5e-7",
          "inf",
          "-inf",
          "+inf",
          ".5",
          "16384.0078125");
  private static final List<String> ODDITIES =
      List.of(
          "\"\"",
          "x",
          "nan",
          "1e400000",
          "01",
          "1.5",
          "-",
          "(",
          "nx",
          "count",
          "limit",
          "withscores",
          "rev",
          "2",
          "-3");

  private final Random random;
  private final List<String> shapes;
  private final List<String> shapesOnSeveralKeys;

  RandomCommands(long seed) throws IOException {
    random = new Random(seed);
    shapes = RealServer.script("typed-shapes.txt");
    shapesOnSeveralKeys = RealServer.script("several-keys-shapes.txt");
  }

  /** One command on keys that share a tag, or a transaction's. */
  List<String> nextOnSeveralKeys() {
    Supplier<String> command =
        () -> {
          String shape = pick(shapesOnSeveralKeys);
          // A script has commas of its own, and no spaces.
          int end = shape.startsWith("EVAL") ? shape.lastIndexOf('"') + 1 : shape.indexOf(' ');
          List<String> parts = List.of(shape.substring(end + 1).split(" "));
          return shape.substring(0, end) + " " + String.join(" ", wordsOf(parts));
        };
    if (random.nextInt(6) > 0) {
      return List.of(command.get());
    }
    List<String> lines = new ArrayList<>();
    if (random.nextBoolean()) {
      String watched = word("K");
      lines.add("WATCH " + word("K") + " " + watched);
      lines.addAll(
          pick(
              List.of(List.of(), List.of("WATCH " + word("K")), List.of("SET " + watched + " 1"))));
    }
    lines.add("MULTI");
    Stream.generate(command).limit(random.nextInt(8)).forEach(lines::add);
    lines.add("EXEC");
    return lines;
  }

  /** One command, or a transaction's. */
  List<String> next() {
    String shape = pick(shapes);
    String family = shape.substring(0, 1);
    // A range by name is undefined where scores differ, and so is a search where they are no
    // places.
    boolean strays = random.nextInt(12) == 0 && !family.equals("l") && !family.equals("g");
    String key = (strays ? pick(List.of("h", "s", "z", "k")) : family) + random.nextInt(3);
    if (random.nextInt(10) > 0) {
      return List.of(fill(shape, key));
    }
    List<String> own = shapes.stream().filter(each -> each.startsWith(family)).toList();
    List<String> lines = new ArrayList<>();
    if (random.nextBoolean()) {
      lines.add("WATCH " + key);
      lines.addAll(
          pick(
              List.of(
                  List.of(),
                  List.of("EXISTS " + key),
                  List.of("SET " + key + " 1", "DEL " + key),
                  List.of("UNWATCH", "DEL " + key))));
    }
    lines.add("MULTI");
    random.ints(random.nextInt(8), 0, own.size()).forEach(i -> lines.add(fill(own.get(i), key)));
    lines.add("EXEC");
    return lines;
  }

  /** Gives one key so many more members that it is kept in pages. */
  List<String> padding() {
    String family = pick(List.of("h", "s", "z", "l", "g"));
    StringBuilder line = new StringBuilder();
    for (int i = random.nextInt(40); i < 200; i++) {
      String name = " padding-" + i;
      line.append(
          switch (family) {
            case "h" -> name + " " + i;
            case "s" -> name;
            case "z" -> " " + random.nextInt(-3, 400) + name;
            case "l" -> " 0" + name;
            default -> " " + random.nextDouble(13, 14) + " " + random.nextDouble(52, 53) + name;
          });
    }
    String verb = Map.of("h", "HSET", "s", "SADD", "g", "GEOADD").getOrDefault(family, "ZADD");
    return List.of(verb + " " + family + random.nextInt(3) + line);
  }

  private String fill(String shape, String key) {
    List<String> parts = List.of(shape.split(" "));
    List<String> words = wordsOf(parts.subList(2, parts.size()));
    boolean keepsScoresEqual = shape.startsWith("l ZADD");
    if (random.nextInt(8) == 0
        && !words.isEmpty()
        && !keepsScoresEqual
        && !shape.contains("1000")
        && !shape.startsWith("k")) {
      int at = random.nextInt(words.size());
      switch (random.nextInt(3)) {
        case 0 -> words.set(at, pick(ODDITIES));
        case 1 -> words.add(at + 1, pick(ODDITIES));
        default -> words.remove(at);
      }
    }
    return parts.get(1) + " " + key + " " + String.join(" ", words);
  }

  private List<String> wordsOf(List<String> parts) {
    List<String> words = new ArrayList<>();
    for (String part : parts) {
      String chosen = pick(List.of(part.split("\\|", -1)));
      Stream.of(chosen.split(","))
          .filter(word -> !word.isEmpty())
          .map(this::word)
          .forEach(words::add);
    }
    return words;
  }

  private String word(String kind) {
    return switch (kind) {
      case "K" -> word(pick(List.of("KS", "KT", "KZ")));
      case "KS", "KT", "KZ", "KG" -> "{t}" + kind + random.nextInt(3);
      case "M" -> member();
      case "V" ->
          pick(
              List.of(
                  "\"\"",
                  "5",
                  "-7",
                  "0.25",
                  "v".repeat(1 + random.nextInt(40)),
                  "\"\\r\\n\\xff\"",
                  pick(NUMBERS.subList(0, 8))));
      case "N" -> pick(NUMBERS);
      case "I" -> pick(NUMBERS.subList(0, 8));
      case "S" -> pick(SCORES);
      case "B" -> pick(List.of("", "(")) + pick(SCORES);
      case "L" -> pick(List.of("-", "+", "[m" + random.nextInt(12), "(m" + random.nextInt(12)));
      case "X" ->
          String.format(
              Locale.ROOT,
              "%.5f",
              random.nextBoolean() ? random.nextDouble(13, 14) : random.nextDouble(-180, 180));
      case "Y" ->
          String.format(
              Locale.ROOT,
              "%.5f",
              random.nextInt(4) > 0 ? random.nextDouble(38, 39) : random.nextDouble(-70, 70));
      case "R" -> pick(List.of("0", "1.5", "30", "80", "500", "900"));
      case "U" -> pick(List.of("m", "km", "KM", "km", "ft", "mi"));
      default -> kind;
    };
  }

  private String member() {
    return random.nextInt(10) > 0
        ? "m" + random.nextInt(12)
        : pick(List.of("\"\"", "\"\\x00\\xff\"", "17", "n".repeat(254 + random.nextInt(3))));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

package io.steadytail.protocol.collection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.protocol.change.Numbers;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One command as it runs: its words after the key, and the key's collection. A word that doesn't
 * fit ends in an {@link Objection}, and so does a key of another type. Commands ask in Valkey's
 * order, so that the same error comes first.
 */
final class Run {
  static final String NOT_AN_INTEGER = "ERR value is not an integer or out of range";
  static final String NOT_A_FLOAT = "ERR value is not a valid float";

  private static final int MAX_QUOTED_BYTES = 512;

  final Verb verb;
  private final List<byte[]> words;
  private final long seed;
  private final @Nullable Table table;

  Run(Verb verb, List<byte[]> words, long seed, @Nullable Table table) {
    this.verb = verb;
    this.words = words;
    this.seed = seed;
    this.table = table;
  }

  /** It is empty if the key is absent. */
  Table table() {
    if (table == null) {
      throw new Objection(Verb.WRONG_TYPE);
    }
    return table;
  }

  Rows rows() {
    return table().rows();
  }

  Work work() {
    return table().work;
  }

  RandomGenerator random() {
    return new SplittableRandom(seed);
  }

  int count() {
    return words.size();
  }

  byte[] word(int index) {
    return words.get(index);
  }

  List<byte[]> wordsFrom(int index) {
    return words.subList(index, words.size());
  }

  String quoted(int index) {
    return new String(word(index), 0, Math.min(word(index).length, MAX_QUOTED_BYTES), ISO_8859_1);
  }

  /** In lower case. Past the last word, it is empty. */
  String keyword(int index) {
    return index < count() ? quoted(index).toLowerCase(Locale.ROOT) : "";
  }

  /** Whether the words end with this option. Nothing else may stand from there on. */
  boolean endsWith(int index, String option) {
    if (count() > index + 1 || (count() > index && !keyword(index).equals(option))) {
      throw Objection.syntax();
    }
    return count() > index;
  }

  long integer(int index) {
    return integer(index, Long.MIN_VALUE, NOT_AN_INTEGER);
  }

  long integer(int index, long least, String error) {
    Long number = Numbers.integer(word(index));
    if (number == null || number < least) {
      throw new Objection(error);
    }
    return number;
  }

  long notNegative(int index) {
    return integer(index, 0, "ERR value is out of range, must be positive");
  }

  double number(int index, String error) {
    double number = Scores.parse(word(index));
    if (Double.isNaN(number)) {
      throw new Objection(error);
    }
    return number;
  }

  Objection wrongCount() {
    return new Objection("ERR wrong number of arguments for '" + verb.redisName() + "' command");
  }
}

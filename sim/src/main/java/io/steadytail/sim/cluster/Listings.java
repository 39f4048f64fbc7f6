package io.steadytail.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.Scores;
import io.steadytail.protocol.collection.Verb;
import java.util.ArrayList;
import java.util.List;

/**
 * Learns a collection's whole value from a command that lists it. The checker needs that value, and
 * asking for it plainly would make every request read every page.
 */
public final class Listings {
  private Listings() {}

  /** It takes a set's or a sorted set's rows from the cached order, and reads no page. */
  static Command commandFor(ValueType type) {
    return switch (type) {
      case HASH -> typed("HGETALL");
      case SET -> typed("SMEMBERS");
      default -> typed("ZRANGE 0 -1 WITHSCORES");
    };
  }

  /** What the command found. A value of another type has only its length. */
  static Content foundBy(ValueType type, Answer listing) {
    Content before = listing.before();
    if (!before.exists() || before.type() != type || listing.reply() == null) {
      return before;
    }
    List<byte[]> words = new ArrayList<>();
    for (Result item : ((Result.Many) listing.result()).items()) {
      if (item instanceof Result.Score(double score)) {
        words.add(words.size() - 1, Scores.text(score).getBytes(UTF_8));
      } else {
        words.add(((Result.Bytes) item).value());
      }
    }
    Verb add = type == ValueType.HASH ? Verb.HSET : type == ValueType.SET ? Verb.SADD : Verb.ZADD;
    List<Command> rebuild = List.of(new Command.Typed(add, words, 0));
    return before.withValue(Commands.apply(rebuild, Content.ABSENT, 0).result().value());
  }

  public static Command.Typed typed(String line) {
    List<String> words = List.of(line.split(" "));
    return new Command.Typed(
        Verb.valueOf(words.getFirst()),
        words.stream().skip(1).map(word -> word.getBytes(UTF_8)).toList(),
        line.hashCode());
  }
}

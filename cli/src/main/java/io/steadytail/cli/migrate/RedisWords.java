package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.core.ValueType;
import io.steadytail.protocol.collection.WholeValues;
import java.util.List;

/** Unpacks a stored value into the arguments of {@code SET}, {@code HSET} and their like. */
final class RedisWords {
  private RedisWords() {}

  /** One list for each member. */
  static List<List<byte[]>> of(ValueType type, byte[] value) {
    if (type == ValueType.STRING) {
      return List.of(List.of(value));
    }
    return WholeValues.membersOf(type, value)
        .map(
            each ->
                switch (type) {
                  case HASH -> List.of(each.name(), each.value());
                  case SET -> List.of(each.name());
                  default -> List.of(scoreOf(each.score()), each.name());
                })
        .toList();
  }

  /** Adding zero takes the sign off a zero, which Redis keeps in some encodings only. */
  private static byte[] scoreOf(double score) {
    return Double.toString(score + 0.0).replace("Infinity", "inf").getBytes(UTF_8);
  }
}

package io.steadytail.sim.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.client.Operations.Found;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Content;
import io.steadytail.testkit.SimWorld;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Makes and recognises values. No two values of one key have the same length, so the length names
 * the write, even in a read that asks for no bytes. The bytes follow from the key and the length.
 */
final class Values {
  private final Map<String, BitSet> usedLengths = new HashMap<>();
  private final Set<String> computed = new HashSet<>();

  /** A new value of at least this length. */
  byte[] next(String key, int leastBytes) {
    BitSet used = usedLengths.computeIfAbsent(key, _ -> new BitSet());
    int length = used.nextClearBit(leastBytes);
    used.set(length);
    return bytes(key, length);
  }

  /**
   * Says that conditional writes make the key's values, so that only the history can judge them.
   */
  void compute(String key) {
    computed.add(key);
  }

  boolean mayBeWritten(String key, int length, byte[] value) {
    return computed.contains(key) || isIntact(key, length, value);
  }

  /** Names a value by the values that were appended to make it. */
  String describe(String key, Content content) {
    if (!content.exists()) {
      return "absent";
    }
    byte[] value = content.value();
    long at = content.expiresAtMillis() - SimWorld.START_WALL_MILLIS;
    return (value == null ? content.valueBytes() + " bytes" : describe(key, value))
        + (content.expires() ? " until " + at + " ms" : "");
  }

  String describe(String key, Command command) {
    return switch (command) {
      case Command.Append(byte[] suffix) -> "append " + describe(key, suffix);
      case Command.Put put ->
          "put %s %s%s, %s"
              .formatted(
                  describe(key, put.value()),
                  put.when(),
                  condition(key, put.expected()),
                  put.life().kind());
      case Command.Delete delete -> "delete" + condition(key, delete.expected());
      case Command.Typed typed ->
          typed.verb() + " " + typed.words().stream().map(Values::decode).toList();
      default -> command.toString();
    };
  }

  private String condition(String key, byte @Nullable [] expected) {
    return expected == null ? "" : " if " + describe(key, expected);
  }

  private String describe(String key, byte[] value) {
    BitSet used = usedLengths.getOrDefault(key, new BitSet());
    StringJoiner parts = new StringJoiner("+");
    for (int from = 0, length; from < value.length; from += length) {
      length = used.previousSetBit(value.length - from);
      while (length > 0
          && !Arrays.equals(value, from, from + length, bytes(key, length), 0, length)) {
        length = used.previousSetBit(length - 1);
      }
      if (length <= 0) {
        return parts
            .add(HexFormat.of().formatHex(value, from, Math.min(value.length, from + 16)))
            .toString();
      }
      parts.add(name(length));
    }
    return parts.toString();
  }

  static String name(int length) {
    return "v" + length;
  }

  static @Nullable String nameOf(String key, @Nullable Found found, boolean withValue) {
    if (found == null) {
      return null;
    }
    boolean intact =
        !withValue
            || found.type() != ValueType.STRING
            || isIntact(key, found.valueBytes(), found.value());
    return intact ? name(found.valueBytes()) : "a mangled " + name(found.valueBytes());
  }

  static boolean isIntact(String key, int length, byte @Nullable [] value) {
    return Arrays.equals(value, bytes(key, length));
  }

  static byte[] encode(String key) {
    return key.getBytes(ISO_8859_1);
  }

  static String decode(byte[] key) {
    return new String(key, ISO_8859_1);
  }

  private static byte[] bytes(String key, int length) {
    byte[] value = new byte[length];
    new SplittableRandom(((long) key.hashCode() << 32) + length).nextBytes(value);
    return value;
  }
}

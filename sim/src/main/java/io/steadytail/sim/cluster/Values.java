package io.steadytail.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.Operations.Found;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Makes and recognises values. No two values of one key have the same length, so the length names
 * the write, even in a read that asks for no bytes. The bytes follow from the key and the length.
 */
final class Values {
  private final Map<String, BitSet> usedLengths = new HashMap<>();

  /** A new value of at least this length. */
  byte[] next(String key, int leastBytes) {
    BitSet used = usedLengths.computeIfAbsent(key, _ -> new BitSet());
    int length = used.nextClearBit(leastBytes);
    used.set(length);
    return bytes(key, length);
  }

  static String name(int length) {
    return "v" + length;
  }

  static @Nullable String nameOf(String key, @Nullable Found found, boolean withValue) {
    if (found == null) {
      return null;
    }
    boolean intact = !withValue || isIntact(key, found.valueBytes(), found.value());
    return intact ? name(found.valueBytes()) : "a mangled " + name(found.valueBytes());
  }

  static boolean isIntact(String key, int length, byte @Nullable [] value) {
    return Arrays.equals(value, bytes(key, length));
  }

  static byte[] encode(String key) {
    return key.getBytes(UTF_8);
  }

  static String decode(byte[] key) {
    return new String(key, UTF_8);
  }

  private static byte[] bytes(String key, int length) {
    byte[] value = new byte[length];
    new SplittableRandom(((long) key.hashCode() << 32) + length).nextBytes(value);
    return value;
  }
}

package io.steadytail.redis.command;

import io.steadytail.client.Expiry;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.WriteCall;
import java.util.Arrays;
import java.util.Locale;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The commands that change keys. A key that is named twice is written once, since the writes of one
 * command race each other.
 */
final class WriteCommands {
  /** Leaves room to add any clock's reading without overflow. */
  private static final long MAX_RELATIVE_MILLIS = Long.MAX_VALUE / 2;

  private WriteCommands() {}

  static Call set(Arguments words) {
    String unit = "";
    int amount = 0;
    for (int i = 3; i < words.count(); i++) {
      String option = words.keyword(i);
      switch (option) {
        case "ex", "px", "exat", "pxat" -> {
          if (i + 1 == words.count() || (amount > 0 && !option.equals(unit))) {
            throw Rejected.syntax();
          }
          unit = option;
          amount = ++i;
        }
        case "nx", "xx", "get", "keepttl", "ifeq", "ifne" ->
            throw Rejected.needsAtomicity("SET " + option.toUpperCase(Locale.ROOT));
        default -> throw Rejected.syntax();
      }
    }
    return setOne(words, 2, amount == 0 ? Expiry.NEVER : expiryOf(words, unit, amount));
  }

  static Call setExpiring(Arguments words, String unit) {
    return setOne(words, 3, expiryOf(words, unit, 2));
  }

  static Call mset(Arguments words) {
    if (words.count() % 2 == 0) {
      throw Rejected.wrongCount("mset");
    }
    SortedMap<byte[], byte[]> last = new TreeMap<>(Arrays::compare);
    for (int i = 1; i < words.count(); i += 2) {
      last.put(words.key(i), words.bytes(i + 1));
    }
    byte[][] keys = last.keySet().toArray(byte[][]::new);
    return WriteCall.set(keys, last.values().toArray(byte[][]::new), Expiry.NEVER);
  }

  static Call delete(Arguments words) {
    SortedSet<byte[]> distinct = new TreeSet<>(Arrays::compare);
    distinct.addAll(Arrays.asList(words.keys()));
    return WriteCall.delete(distinct.toArray(byte[][]::new));
  }

  private static Call setOne(Arguments words, int valueIndex, Expiry expiry) {
    return WriteCall.set(
        new byte[][] {words.key(1)}, new byte[][] {words.bytes(valueIndex)}, expiry);
  }

  private static Expiry expiryOf(Arguments words, String unit, int index) {
    long amount = words.integer(index);
    long scale = unit.startsWith("p") ? 1 : 1000;
    boolean absolute = unit.endsWith("at");
    if (amount <= 0 || amount > (absolute ? Long.MAX_VALUE : MAX_RELATIVE_MILLIS) / scale) {
      throw new Rejected("ERR invalid expire time in '" + words.keyword(0) + "' command");
    }
    return absolute ? new Expiry.At(amount * scale) : new Expiry.After(amount * scale);
  }
}

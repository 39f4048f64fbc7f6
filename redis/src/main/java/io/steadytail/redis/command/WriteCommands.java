package io.steadytail.redis.command;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command.Put;
import io.steadytail.protocol.change.Command.When;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.collection.KeysVerb;
import io.steadytail.redis.command.Command.Keys;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.WriteCall;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The commands that change keys. A key that is named twice is written once, since the writes of one
 * command race each other.
 */
final class WriteCommands {
  /** Leaves room to add any clock's reading without overflow. */
  private static final long MAX_RELATIVE_MILLIS = Long.MAX_VALUE / 2;

  private static final Set<String> UNITS = Set.of("ex", "px", "exat", "pxat");

  private WriteCommands() {}

  static void register(Registry table) {
    table.write("set", -3, Keys.FIRST, WriteCommands::set);
    table.write("setex", 4, Keys.FIRST, words -> setExpiring(words, "ex"));
    table.write("psetex", 4, Keys.FIRST, words -> setExpiring(words, "px"));
    table.write("mset", -3, Keys.EVERY_OTHER, WriteCommands::mset);
    table.write("del", -2, Keys.ALL, WriteCommands::delete);
    table.write("unlink", -2, Keys.ALL, WriteCommands::delete);

    table.refuse("MSETEX; use MULTI", "msetex");
  }

  private static Call set(Arguments words) {
    String unit = "";
    String condition = "";
    int amount = 0;
    byte[] expected = null;
    boolean returnsOld = false;
    for (int i = 3; i < words.count(); i++) {
      String option = words.keyword(i);
      boolean hasOperand = i + 1 < words.count();
      if (option.equals("get")) {
        returnsOld = true;
      } else if (option.equals("nx") || option.equals("xx")) {
        condition = onlyOne(condition, option);
      } else if (option.equals("ifeq") && hasOperand && expected == null) {
        condition = onlyOne(condition, option);
        expected = words.bytes(++i);
      } else if (option.equals("keepttl")) {
        unit = onlyOne(unit, option);
      } else if (isUnit(option) && hasOperand) {
        unit = onlyOne(unit, option);
        amount = ++i;
      } else {
        throw Rejected.syntax();
      }
    }
    Expiry expiry = amount == 0 ? Expiry.NEVER : expiryOf(words, unit, amount);
    boolean keepsLife = unit.equals("keepttl");
    if (condition.isEmpty() && !returnsOld && !keepsLife) {
      return setOne(words, 2, expiry);
    }
    When when =
        switch (condition) {
          case "nx" -> When.ABSENT;
          case "xx" -> When.PRESENT;
          default -> When.ALWAYS;
        };
    Life life = keepsLife ? Life.KEEP : Expiry.lifeOf(expiry);
    return ChangeCommands.put(words, new Put(words.bytes(2), life, when, expected, returnsOld));
  }

  /** An option may be repeated, but not joined by a rival. */
  private static String onlyOne(String earlier, String option) {
    if (!earlier.isEmpty() && !earlier.equals(option)) {
      throw Rejected.syntax();
    }
    return option;
  }

  static boolean isUnit(String option) {
    return UNITS.contains(option);
  }

  private static Call setExpiring(Arguments words, String unit) {
    return setOne(words, 3, expiryOf(words, unit, 2));
  }

  private static Call mset(Arguments words) {
    if (words.count() % 2 == 0) {
      throw Rejected.wrongCount("mset");
    }
    Map<ByteBuffer, byte[]> last = new LinkedHashMap<>();
    for (int i = 1; i < words.count(); i += 2) {
      last.put(ByteBuffer.wrap(words.key(i)), words.bytes(i + 1));
    }
    byte[][] keys = last.keySet().stream().map(ByteBuffer::array).toArray(byte[][]::new);
    byte[][] values = last.values().toArray(byte[][]::new);
    return KeysCommands.ifPossible(
        KeysVerb.MSET, keys, values, WriteCall.set(keys, values, Expiry.NEVER));
  }

  private static Call delete(Arguments words) {
    byte[][] keys =
        Arrays.stream(words.keys())
            .map(ByteBuffer::wrap)
            .distinct()
            .map(ByteBuffer::array)
            .toArray(byte[][]::new);
    return KeysCommands.ifPossible(KeysVerb.DEL, keys, new byte[0][], WriteCall.delete(keys));
  }

  private static Call setOne(Arguments words, int valueIndex, Expiry expiry) {
    return WriteCall.set(
        new byte[][] {words.key(1)}, new byte[][] {words.bytes(valueIndex)}, expiry);
  }

  static Expiry expiryOf(Arguments words, String unit, int index) {
    if (words.integer(index) <= 0) {
      throw invalidTime(words);
    }
    return anyExpiryOf(words, unit, index);
  }

  static Expiry anyExpiryOf(Arguments words, String unit, int index) {
    long amount = words.integer(index);
    long scale = unit.startsWith("p") ? 1 : 1000;
    boolean absolute = unit.endsWith("at");
    if (amount < Long.MIN_VALUE / scale
        || amount > (absolute ? Long.MAX_VALUE : MAX_RELATIVE_MILLIS) / scale) {
      throw invalidTime(words);
    }
    return absolute ? new Expiry.At(amount * scale) : new Expiry.After(amount * scale);
  }

  private static Rejected invalidTime(Arguments words) {
    return new Rejected("ERR invalid expire time in '" + words.keyword(0) + "' command");
  }
}

package io.steadytail.client;

import io.steadytail.core.Limits;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.net.Bulky;
import java.util.List;

/** What a call must do about size. A replica would drop the link for an oversized key or value. */
@SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole key.
final class Sizes {
  private Sizes() {}

  static byte[] checkKey(byte[] key) {
    return check("key", key, Limits.MAX_KEY_BYTES);
  }

  static byte[] checkValue(byte[] value) {
    return check("value", value, Limits.MAX_VALUE_BYTES);
  }

  static List<Command> checkCommands(List<Command> commands) {
    if (commands.isEmpty() || !Commands.fit(commands)) {
      throw new IllegalArgumentException(
          "a conditional write takes 1 to 1,024 commands, fewer with appends, and at most 4 MiB");
    }
    return commands;
  }

  static void checkTransaction(byte[] first, List<Command> commands) {
    if (Transactions.isOne(commands)) {
      Transactions.keysOf(first, checkCommands(commands)).forEach(key -> checkKey(key.array()));
    }
    if (!Transactions.areSound(first, commands)) {
      throw new IllegalArgumentException(
          "a transaction takes at most 1,000 keys, all of one slot, and values of at most 1 MiB");
    }
  }

  /**
   * A put's key or value, copied if a link could still be reading it once the put has ended. The
   * application may reuse its array by then.
   */
  static byte[] detach(byte[] array, byte[] value) {
    return value.length >= Bulky.LARGE_BYTES ? array.clone() : array;
  }

  private static byte[] check(String name, byte[] bytes, int limit) {
    if (bytes.length > limit) {
      throw new IllegalArgumentException(
          "the " + name + " has " + bytes.length + " bytes, and the limit is " + limit);
    }
    return bytes;
  }
}

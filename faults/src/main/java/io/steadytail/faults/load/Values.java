package io.steadytail.faults.load;

import io.steadytail.faults.history.Op;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A value is its number, then bytes that follow from the number and the key, so all are checked.
 */
final class Values {
  private Values() {}

  static byte[] of(String key, long number) {
    var random = new SplittableRandom(number * 1_000_003 + key.hashCode());
    byte[] value = new byte[16 + random.nextInt(random.nextInt(500) == 0 ? 200_000 : 2_000)];
    random.nextBytes(value);
    return ByteBuffer.wrap(value).putLong(number).array();
  }

  static long numberOf(String key, byte @Nullable [] value) {
    if (value == null) {
      return Op.ABSENT;
    }
    long number = value.length < Long.BYTES ? 0 : ByteBuffer.wrap(value).getLong();
    return number > 0 && Arrays.equals(value, of(key, number)) ? number : Op.GARBLED;
  }
}

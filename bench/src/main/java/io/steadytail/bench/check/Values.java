package io.steadytail.bench.check;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;

/**
 * Makes and recognises values. A header names the key, the write's stamp and its horizon. The rest
 * is fixed random words, each masked with a hash of the header and the length, so any generator can
 * tell a value that was written from one that was not.
 *
 * <p>All values use the same first words, which therefore stay in the processor's cache.
 */
public final class Values {
  public static final int MIN_BYTES = 16;
  public static final int MAX_BYTES = 4 << 20;

  private static final int NO_HORIZON = -1;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final long[] noise = new long[MAX_BYTES / Long.BYTES];

  Values() {
    Random random = new Random(0); // Its sequence is specified, so all processes agree.
    Arrays.setAll(noise, _ -> random.nextLong());
  }

  byte[] make(int key, long stamp, long horizon, int bytes) {
    int lag = stamp - horizon > Integer.MAX_VALUE ? NO_HORIZON : (int) (stamp - horizon);
    long mask = mask(key, stamp, lag, bytes);
    byte[] value = new byte[bytes];
    int words = bytes / Long.BYTES;
    for (int i = MIN_BYTES / Long.BYTES; i < words; i++) {
      LONG.set(value, i * Long.BYTES, noise[i] ^ mask);
    }
    for (int at = words * Long.BYTES; at < bytes; at++) {
      value[at] = byteAt(at, mask);
    }
    INT.set(value, 0, key);
    LONG.set(value, 4, stamp);
    INT.set(value, 12, lag);
    return value;
  }

  boolean isIntact(int key, byte[] value) {
    if (value.length < MIN_BYTES || value.length > MAX_BYTES || (int) INT.get(value, 0) != key) {
      return false;
    }
    long mask = mask(key, stamp(value), (int) INT.get(value, 12), value.length);
    long difference = 0;
    int words = value.length / Long.BYTES;
    for (int i = MIN_BYTES / Long.BYTES; i < words; i++) {
      difference |= (long) LONG.get(value, i * Long.BYTES) ^ noise[i] ^ mask;
    }
    for (int at = words * Long.BYTES; at < value.length; at++) {
      difference |= value[at] ^ byteAt(at, mask);
    }
    return difference == 0;
  }

  static long stamp(byte[] value) {
    return (long) LONG.get(value, 4);
  }

  static long horizon(byte[] value) {
    int lag = (int) INT.get(value, 12);
    return lag == NO_HORIZON ? 0 : stamp(value) - lag;
  }

  private byte byteAt(int at, long mask) {
    return (byte) ((noise[at / Long.BYTES] ^ mask) >>> (at % Long.BYTES * Byte.SIZE));
  }

  private static long mask(int key, long stamp, int lag, int bytes) {
    long odd = 0x9E3779B97F4A7C15L;
    long hash = (((stamp * odd + key) * odd + lag) * odd + bytes) * odd;
    return hash ^ (hash >>> 32);
  }
}

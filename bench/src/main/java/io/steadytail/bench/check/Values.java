package io.steadytail.bench.check;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;

/**
 * Makes and recognises values. A header names the key, the write's stamp and its horizon. The rest
 * is a slice of fixed random bytes that the header and the length select, so any generator can tell
 * a value that was written from one that was not.
 */
public final class Values {
  public static final int MIN_BYTES = 16;
  public static final int MAX_BYTES = 4 << 20;

  private static final int OFFSETS = 1 << 22;
  private static final int NO_HORIZON = -1;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] noise = new byte[OFFSETS + MAX_BYTES];

  Values() {
    new Random(0).nextBytes(noise); // Its sequence is specified, so all processes agree.
  }

  byte[] make(int key, long stamp, long horizon, int bytes) {
    int lag = stamp - horizon > Integer.MAX_VALUE ? NO_HORIZON : (int) (stamp - horizon);
    int offset = offset(key, stamp, lag, bytes);
    byte[] value = Arrays.copyOfRange(noise, offset, offset + bytes);
    INT.set(value, 0, key);
    LONG.set(value, 4, stamp);
    INT.set(value, 12, lag);
    return value;
  }

  boolean isIntact(int key, byte[] value) {
    if (value.length < MIN_BYTES || value.length > MAX_BYTES || (int) INT.get(value, 0) != key) {
      return false;
    }
    int offset = offset(key, stamp(value), (int) INT.get(value, 12), value.length);
    return Arrays.equals(
        value, MIN_BYTES, value.length, noise, offset + MIN_BYTES, offset + value.length);
  }

  static long stamp(byte[] value) {
    return (long) LONG.get(value, 4);
  }

  static long horizon(byte[] value) {
    int lag = (int) INT.get(value, 12);
    return lag == NO_HORIZON ? 0 : stamp(value) - lag;
  }

  private static int offset(int key, long stamp, int lag, int bytes) {
    long odd = 0x9E3779B97F4A7C15L;
    long hash = (((stamp * odd + key) * odd + lag) * odd + bytes) * odd;
    return (int) (hash >>> 40) & (OFFSETS - 1);
  }
}

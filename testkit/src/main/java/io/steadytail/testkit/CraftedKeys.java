package io.steadytail.testkit;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.math.BigInteger;
import java.nio.ByteBuffer;

/** Keys that all have one hash. */
public final class CraftedKeys {
  private CraftedKeys() {}

  /** The key's first half cancels komihash's state, so the second is multiplied by zero. */
  public static byte[] of(long number) {
    long first = 0x243F6A8885A308D3L;
    long fifth = 0x452821E638D01377L;
    long low = BigInteger.valueOf(first).multiply(BigInteger.valueOf(fifth)).longValue();
    long state = low ^ (fifth + Math.unsignedMultiplyHigh(first, fifth));
    return ByteBuffer.allocate(16).order(LITTLE_ENDIAN).putLong(state).putLong(number).array();
  }
}

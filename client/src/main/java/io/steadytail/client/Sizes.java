package io.steadytail.client;

import io.steadytail.core.Limits;

/** Stops an oversized key or value at the call, since a replica would drop the link for it. */
final class Sizes {
  private Sizes() {}

  static byte[] checkKey(byte[] key) {
    return check("key", key, Limits.MAX_KEY_BYTES);
  }

  static byte[] checkValue(byte[] value) {
    return check("value", value, Limits.MAX_VALUE_BYTES);
  }

  private static byte[] check(String name, byte[] bytes, int limit) {
    if (bytes.length > limit) {
      throw new IllegalArgumentException(
          "the " + name + " has " + bytes.length + " bytes, and the limit is " + limit);
    }
    return bytes;
  }
}

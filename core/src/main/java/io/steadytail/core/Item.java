package io.steadytail.core;

import org.jspecify.annotations.Nullable;

/**
 * One write of one key. Its arrays are shared, so nobody changes them.
 *
 * @param expiresAtMillis Unix time, or {@link #NEVER}
 * @param value null for a tombstone
 */
public record Item(
    byte[] key, Version version, long expiresAtMillis, byte @Nullable [] value, ValueType type) {
  public static final long NEVER = 0;

  /** A string, or bytes that are no user's. To copy an item, use {@link #withValue}. */
  public Item(byte[] key, Version version, long expiresAtMillis, byte @Nullable [] value) {
    this(key, version, expiresAtMillis, value, ValueType.STRING);
  }

  public Item withValue(byte[] whole) {
    return new Item(key, version, expiresAtMillis, whole, type);
  }

  public static Item tombstone(byte[] key, Version version) {
    return new Item(key, version, NEVER, null);
  }
}

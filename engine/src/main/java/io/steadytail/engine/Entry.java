package io.steadytail.engine;

import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;

/**
 * What the index knows of a key, without touching the disk.
 *
 * @param valueBytes the value's length, or {@link #TOMBSTONE}. For one in pages, its length as
 *     clients get it, but no more than a message can state
 */
public record Entry(
    byte[] key, Version version, long expiresAtMillis, int valueBytes, ValueType type) {
  public static final int TOMBSTONE = -1;

  /** Of a string or a tombstone. */
  public Entry(byte[] key, Version version, long expiresAtMillis, int valueBytes) {
    this(key, version, expiresAtMillis, valueBytes, ValueType.STRING);
  }

  /** Its item, given the value that was read for it. */
  public Item with(byte[] value) {
    return new Item(key, version, expiresAtMillis, value, type);
  }

  public boolean isTombstone() {
    return valueBytes == TOMBSTONE;
  }

  public boolean hasExpiredBy(long nowMillis) {
    return hasExpiry() && expiresAtMillis <= nowMillis;
  }

  public boolean hasExpiry() {
    return expiresAtMillis != Item.NEVER;
  }
}

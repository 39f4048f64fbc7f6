package io.steadytail.core;

import org.jspecify.annotations.Nullable;

/**
 * One write of one key. Its arrays are shared, so nobody changes them.
 *
 * @param expiresAtMillis Unix time, or {@link #NEVER}
 * @param value null for a tombstone
 */
public record Item(byte[] key, Version version, long expiresAtMillis, byte @Nullable [] value) {
  public static final long NEVER = 0;

  public static Item tombstone(byte[] key, Version version) {
    return new Item(key, version, NEVER, null);
  }
}

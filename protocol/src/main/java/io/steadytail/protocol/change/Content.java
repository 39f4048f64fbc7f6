package io.steadytail.protocol.change;

import io.steadytail.core.Item;
import org.jspecify.annotations.Nullable;

/**
 * What a key holds, as commands see it. Its array is shared, so nobody changes it.
 *
 * @param value null if the key is absent, or if no command needs it. It then equals no expected
 *     value
 * @param valueBytes -1 if the key is absent
 * @param expiresAtMillis Unix time, or {@link Item#NEVER}
 */
public record Content(byte @Nullable [] value, int valueBytes, long expiresAtMillis) {
  public static final Content ABSENT = new Content(null, -1, Item.NEVER);

  /** A null value gives {@link #ABSENT}. */
  public static Content of(byte @Nullable [] value, long expiresAtMillis) {
    return value == null ? ABSENT : new Content(value, value.length, expiresAtMillis);
  }

  public boolean exists() {
    return valueBytes >= 0;
  }

  public boolean expires() {
    return expiresAtMillis != Item.NEVER;
  }

  public Content withValue(byte @Nullable [] other) {
    return new Content(other, valueBytes, expiresAtMillis);
  }
}

package io.steadytail.protocol.change;

import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.collection.Table;
import io.steadytail.protocol.collection.Work;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a key holds, as commands see it. Its array is shared, so nobody changes it.
 *
 * @param value null if the key is absent, or if no command needs it. It then equals no expected
 *     value
 * @param valueBytes -1 if the key is absent
 * @param expiresAtMillis Unix time, or {@link Item#NEVER}
 */
public record Content(
    byte @Nullable [] value, int valueBytes, long expiresAtMillis, ValueType type) {
  public static final Content ABSENT = new Content(null, -1, Item.NEVER);

  /** Of a string. */
  public Content(byte @Nullable [] value, int valueBytes, long expiresAtMillis) {
    this(value, valueBytes, expiresAtMillis, ValueType.STRING);
  }

  public static Content of(Item item) {
    byte[] value = item.value();
    return value == null
        ? ABSENT
        : new Content(value, value.length, item.expiresAtMillis(), item.type());
  }

  /** A string. A null value gives {@link #ABSENT}. */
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
    return new Content(other, valueBytes, expiresAtMillis, type);
  }

  /** Whether a command on that type may run on it, as any may on an absent key. */
  public boolean suits(ValueType wanted) {
    return type == wanted || !exists();
  }

  public Item toItem(byte[] key, Version version) {
    return new Item(key, version, expiresAtMillis, value, type);
  }

  /** Empty if the key is absent, and null if it holds another type. */
  @Nullable Table tableOf(ValueType wanted, Work work) {
    if (!suits(wanted)) {
      return null;
    }
    return new Table(
        wanted,
        exists()
            ? Objects.requireNonNull(value, "a command that reads the value is given it")
            : null,
        work);
  }
}

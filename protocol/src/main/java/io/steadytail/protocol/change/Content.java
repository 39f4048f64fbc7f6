package io.steadytail.protocol.change;

import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.Patch;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.collection.PagedRows;
import io.steadytail.protocol.collection.Paging;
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
 * @param pages at a replica, the rows of a collection that it keeps in pages. They stand for the
 *     value
 */
public record Content(
    byte @Nullable [] value,
    int valueBytes,
    long expiresAtMillis,
    ValueType type,
    @Nullable PagedRows pages) {
  public static final Content ABSENT = new Content(null, -1, Item.NEVER);

  public Content(byte @Nullable [] value, int valueBytes, long expiresAtMillis, ValueType type) {
    this(value, valueBytes, expiresAtMillis, type, null);
  }

  public static Content of(PagedRows pages, long expiresAtMillis) {
    return new Content(null, shown(pages.packedBytes()), expiresAtMillis, pages.type(), pages);
  }

  /** Messages have no room for a greater length, so this one stands for all. */
  static int shown(int valueBytes) {
    return Math.min(valueBytes, Limits.MAX_VALUE_BYTES);
  }

  /** Whether it is a collection that no array can hold, so that commands must go to its pages. */
  public boolean isOnlyInPages() {
    return type.isPaged()
        || (pages != null
            && (valueBytes > Limits.MAX_CHANGED_VALUE_BYTES
                || pages.count() > Table.MAX_SIZE
                || !pages.canBeReadWhole()));
  }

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

  /** With its value as one array too, which takes all its pages, if it can be one. */
  public Content packed() {
    return pages == null || value != null || isOnlyInPages()
        ? this
        : new Content(pages.packed(), valueBytes, expiresAtMillis, type, pages);
  }

  /** A large array that has yet to be paged must not be held to an array's limits. */
  public Content inPagesIfWorth(Paging paging) {
    return pages == null
            && value != null
            && valueBytes > Limits.MAX_CHANGED_VALUE_BYTES / 4
            && paging.isWorthPages(type, value)
        ? new Content(value, valueBytes, expiresAtMillis, type, paging.pagesOf(type, value))
        : this;
  }

  Content withExpiry(long atMillis) {
    return new Content(value, valueBytes, atMillis, type, pages);
  }

  /** With what commands have made of its table. */
  Content with(Table table) {
    PagedRows changed = table.pages();
    return changed == null ? withValue(table.value()) : of(changed, expiresAtMillis);
  }

  /** Whether a command on that type may run on it, as any may on an absent key. */
  public boolean suits(ValueType wanted) {
    return type == wanted || !exists();
  }

  public Item toItem(byte[] key, Version version) {
    return new Item(key, version, expiresAtMillis, value, type);
  }

  /**
   * The same for an entry of a chain, where a large collection's item is a patch.
   *
   * @param base what the commands began with
   */
  public Item toItem(byte[] key, Version version, Content base, Paging paging) {
    Patch patch = null;
    if (pages != null) {
      patch = paging.isWorthPacking(pages) ? null : paging.patchOf(pages);
    } else if (value != null && paging.isWorthPages(type, value)) {
      patch = paging.patchOf(type, value, base.pages);
    }
    return patch == null
        ? packed().toItem(key, version)
        : new Item(key, version, expiresAtMillis, patch.encode(), type.paged());
  }

  /** Empty if the key is absent, and null if it holds another type. */
  @Nullable Table tableOf(ValueType wanted, Work work) {
    if (!suits(wanted)) {
      return null;
    } else if (pages != null) {
      return new Table(pages, work);
    }
    return new Table(
        wanted,
        exists()
            ? Objects.requireNonNull(value, "a command that reads the value is given it")
            : null,
        work);
  }
}

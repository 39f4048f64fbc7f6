package io.steadytail.engine.format;

import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import org.jspecify.annotations.Nullable;

/** One record of the log or of a run. Replaying one whose effect is already there is harmless. */
public sealed interface Change {
  int partition();

  /** Whether no batch may end with it. */
  default boolean joined() {
    return false;
  }

  /**
   * An item on its way into the log. It is read back as {@link Indexed}.
   *
   * @param ahead where its value was written ahead, or {@link Location#NONE} if the log takes it
   * @param joined whether it must be in the same batch as the next change
   */
  record Put(
      int partition,
      long sequence,
      Item item,
      long hash,
      Caching caching,
      long ahead,
      boolean joined)
      implements Change {
    public Put(int partition, long sequence, Item item, long hash, Caching caching, long ahead) {
      this(partition, sequence, item, hash, caching, ahead, false);
    }

    /** The value, if the log is to hold it. */
    public byte @Nullable [] loggedValue() {
      return ahead == Location.NONE ? item.value() : null;
    }

    /** Its entry, given the location at which its record in the log ends. */
    public Indexed endingAt(long end) {
      byte[] value = loggedValue();
      return at(value == null ? ahead : end - value.length - Location.MARK_BYTES);
    }

    Indexed at(long location) {
      byte[] value = item.value();
      return new Indexed(
          partition,
          sequence,
          item.key(),
          item.version(),
          item.expiresAtMillis(),
          value == null ? -1 : value.length,
          item.type(),
          location);
    }
  }

  /**
   * An item without its value.
   *
   * @param valueBytes -1 for a tombstone
   */
  record Indexed(
      int partition,
      long sequence,
      byte[] key,
      Version version,
      long expiresAtMillis,
      int valueBytes,
      ValueType type,
      long location)
      implements Change {
    /** Of a string or a tombstone. */
    public Indexed(
        int partition,
        long sequence,
        byte[] key,
        Version version,
        long expiresAtMillis,
        int valueBytes,
        long location) {
      this(
          partition,
          sequence,
          key,
          version,
          expiresAtMillis,
          valueBytes,
          ValueType.STRING,
          location);
    }
  }

  /** Removes a key's entry, unless it is newer than a sequence number. */
  record Remove(int partition, byte[] key, long sequence) implements Change {}

  /** Gives a value's new location. It does nothing if that very entry is gone. */
  record Move(int partition, int tag, long sequence, long location) implements Change {}

  record Drop(int partition) implements Change {}

  record State(int partition, byte @Nullable [] state) implements Change {}

  /** The store's user has heard that keys were lost. */
  record LossAcknowledged() implements Change {
    @Override
    public int partition() {
      return 0;
    }
  }
}

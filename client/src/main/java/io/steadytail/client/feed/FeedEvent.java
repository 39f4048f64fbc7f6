package io.steadytail.client.feed;

import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;

/** One thing that the feed says. The events of one partition come in order. */
public sealed interface FeedEvent {
  int partition();

  /**
   * A read would have found this value.
   *
   * @param version rises with each write of the key, so an equal one is a repeat
   * @param value a collection's is packed. {@code Op.on} reads it
   * @param expiresAtMillis Unix time, or {@link Item#NEVER}
   */
  record Put(
      int partition,
      byte[] key,
      Version version,
      ValueType type,
      byte[] value,
      long expiresAtMillis)
      implements FeedEvent {}

  /** A read would have found the key absent. The consumer may never have seen it. */
  record Delete(int partition, byte[] key, Version version) implements FeedEvent {
    /** Whether its time ran out. */
    public boolean expired() {
      return version.isExpiry();
    }
  }

  /**
   * All of the partition's keys will now be listed. Any that the consumer holds, and that is not
   * put again before {@link Listed}, is gone.
   */
  record Relist(int partition, Cause cause) implements FeedEvent {}

  /** The listing that {@link Relist} began is complete. */
  record Listed(int partition) implements FeedEvent {}

  /** Why a partition is listed. */
  enum Cause {
    /** The consumer has no cursor for it. */
    START,
    /** The consumer fell so far behind that it may have missed a delete. */
    PURGED,
    /** An operator accepted a loss. Keys may have gone back, and the consumer's may be newer. */
    LOSS
  }
}

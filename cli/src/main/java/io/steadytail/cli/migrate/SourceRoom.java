package io.steadytail.cli.migrate;

import io.steadytail.core.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * How much may be asked of a Redis server at once. Replies take its memory until they are read, and
 * it may evict keys to make room for them.
 *
 * @param guarded whether it would evict keys, and must not
 */
record SourceRoom(long freeBytes, boolean guarded) {
  /** A server that doesn't tell its limit is asked for little at a time. */
  static final SourceRoom UNKNOWN = new SourceRoom(1 << 20, false);

  private static final long BATCH_BYTES = 4 << 20;
  private static final int PAGE_KEYS = 1000;
  private static final int FEWEST_PAGE_KEYS = 16;

  /** A connection has a buffer of this size anyway. */
  private static final long OWN_BUFFER_BYTES = 16 << 10;

  /** A quarter of what is free, since buffers take more than the bytes in them. */
  long batchBytes() {
    return Math.clamp(freeBytes / 4, 1, BATCH_BYTES);
  }

  /** How many keys' names may be sent or asked for at once. */
  int pageKeys() {
    return Math.clamp(batchBytes() / Limits.MAX_KEY_BYTES, FEWEST_PAGE_KEYS, PAGE_KEYS);
  }

  /** Whether one reply may be asked for, with nothing beside it. */
  boolean takes(long replyBytes) {
    return !guarded || replyBytes <= Math.max(OWN_BUFFER_BYTES, freeBytes / 2);
  }

  /** A key that is larger than a batch goes alone. */
  <K> List<List<K>> batches(List<K> keys, ToLongFunction<K> replyBytes) {
    List<List<K>> batches = new ArrayList<>();
    long left = -1;
    for (K key : keys) {
      long bytes = replyBytes.applyAsLong(key);
      if (bytes > left) {
        batches.add(new ArrayList<>());
        left = batchBytes();
      }
      batches.getLast().add(key);
      left -= bytes;
    }
    return batches;
  }
}

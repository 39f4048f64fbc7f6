package io.steadytail.replica.partition;

import io.steadytail.engine.KeyOrder;
import org.agrona.collections.Long2LongHashMap;

/**
 * The writes that coordinators have lately released at one shard. A request that had to wait, or a
 * peer's list that was on its way, would otherwise reserve their versions again.
 *
 * <p>While a member is out, every write is released. So it keeps no object for each, which the
 * collector would copy just when no read can be hedged. See journal/tail-in-failures.md.
 */
final class EndedWrites {
  /** To forget one too soon is safe: its reservation then has to lapse. */
  static final int FEWEST_KEPT = 16_384;

  /** Names and writers are never negative. */
  private static final long NONE = -1;

  private Long2LongHashMap newer = new Long2LongHashMap(NONE);
  private Long2LongHashMap older = new Long2LongHashMap(NONE);

  void add(byte[] key, long writer) {
    if (newer.size() == FEWEST_KEPT) {
      Long2LongHashMap spare = older;
      spare.clear();
      older = newer;
      newer = spare;
    }
    newer.put(nameOf(key, writer), writer & Long.MAX_VALUE);
  }

  boolean contains(byte[] key, long writer) {
    if (newer.isEmpty()) {
      return false;
    }
    long name = nameOf(key, writer);
    long wanted = writer & Long.MAX_VALUE;
    return newer.get(name) == wanted || older.get(name) == wanted;
  }

  private static long nameOf(byte[] key, long writer) {
    return (KeyOrder.hash(key) + writer * 0x9E3779B97F4A7C15L) >>> 1;
  }
}

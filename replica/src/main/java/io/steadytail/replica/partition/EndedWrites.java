package io.steadytail.replica.partition;

import io.steadytail.engine.KeyOrder;
import java.util.LinkedHashSet;

/**
 * The writes that coordinators have lately released at one shard. A request that had to wait, or a
 * peer's list that was on its way, would otherwise reserve their versions again.
 */
final class EndedWrites {
  /** To forget one too soon is safe: its reservation then has to lapse. */
  private static final int MOST = 16_384;

  private record Write(long keyHash, long writer) {}

  private final LinkedHashSet<Write> writes = new LinkedHashSet<>();

  void add(byte[] key, long writer) {
    writes.add(new Write(KeyOrder.hash(key), writer));
    if (writes.size() > MOST) {
      writes.removeFirst();
    }
  }

  boolean contains(byte[] key, long writer) {
    return !writes.isEmpty() && writes.contains(new Write(KeyOrder.hash(key), writer));
  }
}

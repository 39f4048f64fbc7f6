package io.steadytail.replica.change;

import io.steadytail.core.Loop;

/**
 * A shard's lanes. Small values don't wait behind large ones, and no request waits behind the
 * closing of records that were left open.
 */
final class Lanes {
  /** What a round is charged besides its values. */
  private static final long ROUND_BYTES = 2 << 10;

  private static final long LARGE_BYTES = 16 << 10;

  private static final long MOST_LENT_BYTES = 16 << 20;

  private final Lane small;
  private final Lane large;
  private final Lane upkeep;
  private long lentBytes;

  Lanes(Loop loop) {
    small = new Lane(loop, 2 << 20);
    large = new Lane(loop, 2 << 20);
    upkeep = new Lane(loop, 256 << 10);
  }

  /**
   * For a round that a request or a read waits for.
   *
   * @param again a failed round's requests can no longer be refused, so they go first
   */
  Lane.Turn take(long valueBytes, boolean again, Runnable start) {
    return (valueBytes < LARGE_BYTES ? small : large).take(ROUND_BYTES + valueBytes, again, start);
  }

  /**
   * Whether there is room for a round's answers, which may be far longer than the value that its
   * turn was taken for. If so, it must be {@linkplain #repay repaid}. Short ones always fit.
   */
  boolean lend(long bytes) {
    boolean fits = bytes < LARGE_BYTES || lentBytes + bytes <= MOST_LENT_BYTES;
    lentBytes += fits ? bytes : 0;
    return fits;
  }

  void repay(long bytes) {
    lentBytes -= bytes;
  }

  Lane.Turn takeForUpkeep(long valueBytes, Runnable start) {
    return upkeep.take(ROUND_BYTES + valueBytes, false, start);
  }

  boolean isUpkeep(Lane.Turn turn) {
    return turn.lane().equals(upkeep);
  }
}

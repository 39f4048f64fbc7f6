package io.steadytail.replica.change;

import io.steadytail.core.Loop;

/**
 * A shard's lanes. Small values don't wait behind large ones, and no request waits behind the
 * closing of records that were left open. Only scripts wait behind scripts, whose rounds may wait
 * for Lua.
 */
public final class Lanes {
  /** What a round is charged besides its values. */
  private static final long ROUND_BYTES = 2 << 10;

  private static final long LARGE_BYTES = 16 << 10;

  private static final long MOST_LENT_BYTES = 16 << 20;

  private record BySize(Lane small, Lane large) {
    BySize(Loop loop) {
      this(new Lane(loop, 2 << 20), new Lane(loop, 2 << 20));
    }
  }

  private final BySize plain;
  private final BySize scripted;
  private final Lane upkeep;
  private long lentBytes;

  public Lanes(Loop loop) {
    plain = new BySize(loop);
    scripted = new BySize(loop);
    upkeep = new Lane(loop, 256 << 10);
  }

  /**
   * For a round that a request or a read waits for.
   *
   * @param again a failed round's requests can no longer be refused, so they go first
   */
  public Lane.Turn take(long valueBytes, boolean scripts, boolean again, Runnable start) {
    BySize lanes = scripts ? scripted : plain;
    Lane lane = valueBytes < LARGE_BYTES ? lanes.small() : lanes.large();
    return lane.take(ROUND_BYTES + valueBytes, again, start);
  }

  /**
   * Whether there is room for a round's answers, which may be far longer than the value that its
   * turn was taken for. If so, it must be {@linkplain #repay repaid}. Short ones always fit.
   */
  public boolean lend(long bytes) {
    boolean fits = bytes < LARGE_BYTES || lentBytes + bytes <= MOST_LENT_BYTES;
    lentBytes += fits ? bytes : 0;
    return fits;
  }

  public void repay(long bytes) {
    lentBytes -= bytes;
  }

  public Lane.Turn takeForUpkeep(long valueBytes, Runnable start) {
    return upkeep.take(ROUND_BYTES + valueBytes, false, start);
  }

  public boolean isUpkeep(Lane.Turn turn) {
    return turn.lane().equals(upkeep);
  }
}

package io.steadytail.engine.log;

import org.jspecify.annotations.Nullable;

/**
 * How far a store's log is known to be durable. The node keeps it outside the store's files, so an
 * opening that finds less knows that older ones were put back (R4). Any thread may read it.
 *
 * <p>Invariant: it is never ahead of what the store has synced, so no crash can look like that.
 */
public final class HighWater {
  /**
   * @param nextBatch every batch before it is durable
   */
  public record Mark(long storeId, long nextBatch) {}

  private volatile @Nullable Mark mark;

  /** Null until one is known. */
  public @Nullable Mark get() {
    return mark;
  }

  public void set(Mark reached) {
    mark = reached;
  }

  /** Zero unless it is that store's. */
  public long nextBatchOf(long storeId) {
    Mark known = mark;
    return known != null && known.storeId == storeId ? known.nextBatch : 0;
  }
}
